# Links, and verification inside the core

## Problem

Stock transports read 20% loss as congestion, cannot schedule across connections, and cannot run in virtual time. The design
therefore calls for our own. The open choices were the unit of reliability, the congestion signal, and what an idle link costs.

## Choices

- **Unordered messages, not streams.** No protocol above needs order, and a stream would let one lost packet hold back an order behind it.
  Messages can be canceled, which matters more than expected: see [slow-downlinks.md](slow-downlinks.md).
- **One-way delay, not round trip, as the signal.** A returning peer fills its own downlink, which lengthens every round trip. It must not
  then throttle its requests. The acknowledgement carries a 2-byte arrival time for this.
- **No adaptation of the whole uplink's rate.** It was designed and dropped on paper: a few hostile neighbors could report delay and throttle a hub.
  Each link has its own window instead. With a downlink at a tenth of its stated rate, a test requires 70% use of it and a round trip under 0.6 s.
- **Unanswered keep-alives of 4 bytes.** A NAT mapping opens whether or not the packet arrives. That is 1.14 B/s for each link; an authenticated ping
  with its acknowledgement would be about 4 B/s, and 11 of those are twice a metered peer's whole budget of 23 B/s.
- **Signatures are checked inline**, where the design had verification jobs. An order costs 0.2 ms, or 6.6 ms on a controller, so a queue gains
  little. Inline, the first copy is verified before the second is read, and no state exists for an unverified order. Only catch-up needs
  pacing, and it has its own. The simulator charges the time through the injected verifier.

## Failures

- **Timeouts from the oldest packet.** One lost acknowledgement retransmitted a whole flight. Goodput in the unit test (virtual time, 2 Mbit/s,
  20% loss) was 1,285 kbit/s of a possible 1,470. Waiting for up to three further acknowledgements brought it above the test's 1,360.
- **Simultaneous dials, three times.** Each end decided by a timer whether a second session was simultaneous or a restart. With loss the ends
  disagreed, and both sessions closed, in about one of 50 seeds. Two sets of asymmetric timers only moved the failing seed.
  The cause was that the loser confirmed its session before dropping it, which replaced the winner at the other end. Now it stays silent, and 300 seeds pass.
