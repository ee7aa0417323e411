# No "open" after its "close"

## Problem

Small orders overtake large ones, and a returning station fetches in any order. In 24 minutes of faults, 32 actuators went
back to an older order, although the neighbor that delivered it held the successor.

## Options

| Option | Cost | Why not |
|---|---|---|
| Consumers wait for `synchronized` | Hours on UHF | A short outage does not even clear that flag |
| Attach the successor's envelope | About nine in ten orders of a catch-up are superseded, so small ones double | Bytes |
| Name the successor, deliver at once, and hold the consumer | 10 bytes | A false name blocks the order for ever, or needs a timeout, which turns "unknown" into "safe" |
| **Name the successor, and hold the message** | 10 bytes, and a round trip if the header is unknown | Chosen: a liar withholds only its own copy |

The name wraps the message inside the link layer, so no transfer code knows about subjects.

## Failures on the way

- The first version wrapped a message when it was queued. After a 4 s outage, the retransmission of "open" still lacked the name of a
  "close" that had arrived meanwhile, and 4 of 12 test cases went back. A pending message is now replaced when its successor arrives.
- Header requests first had the priority of orders. With 36 orders of one subject queued for UHF, the header waited behind the messages that
  needed it, and 71 envelopes arrived instead of at most 45. They now have the priority of control messages.
- A liar that named 32 invented successors in each message took 46% of a simulation's CPU, and drew four times its bytes in requests. A message now
  waits for one header at a time, and a link earns room for awaited headers by proving them.
- The index by subject was a closure over the entries, which kept a second copy alive after pruning: 178 bytes an order instead of 113.

## Unsealed successors

A successor that missed a seal is refused, but some stations have acted on it. Its header therefore counts. The price is that M keys
of an old generation can suppress that generation's orders at a station that has not consumed them yet. That is outside the threat
model's assumption, is reported as a skip, and any new order of the subject ends it.
