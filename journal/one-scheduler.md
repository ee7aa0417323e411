# One scheduler

Four fetchers (envelopes, bodies, the slow feed and catch-up) competed for one downlink, each with its own source choice, timeout and
redundancy. More rules no longer reduced the misses on slow links. [Transfer](../docs/protocol.md#transfer) replaces all four.
