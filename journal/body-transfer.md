# Moving a 64 KiB body

## Problem

With whole bodies down a tree, the last of 500 peers got a 64 KiB order after 9.6 s, and a burst of them missed 810 deadlines
([baseline.md](baseline.md)). The floor is the 1 Mbit/s radio downlink: 0.52 s for the payload, plus 0.06 s of path.
The fleet's uplinks are not the limit. The 50 wired peers alone could send every copy, with loss and headers, in 0.4 s.

Retransmission cannot get near that. Of 64 packets at 20% loss, the last needs three or four tries, and the worst of
2,500 transfers about eight. At a 130 ms round trip that is a second for each hop.

## Design

Erasure-coded pieces, pulled by grants, as in the protocol that [one scheduler](one-scheduler.md) has since replaced. The receiver decides because only it
sees its shared downlink. Grants are cumulative, so a later one repairs a lost one.

All figures are simulated, as the last peer's time. *Burst* is `compare-burst` with 12 orders and a warm-up of 120 s, on two seeds.
*No hubs* is 800 peers with 2 Mbit/s uplinks and 35 ms of delay, and 4 orders. Bytes are received over delivered.

## The open trade-off: what the root covers

Both forms were built. Commit `847e946` has a root over plain chunks, with unsigned parity from whole sources. Commit `89dd42f` reverts it.

| root over | burst | 4G bytes | no hubs | bytes |
|---|---|---|---|---|
| Reed-Solomon shards | 1.26, 1.38 s | 2.2 | 3.1, 3.0 s | 2.2, 2.3 |
| plain chunks, standing grants of 1 × what is needed | 1.83, 1.69 s | 1.8 | 9.4, 9.1 s | 2.0 |
| plain chunks, 2 × | 1.57, 1.58 s | 2.8 | 5.0, 4.1 s | 2.8, 2.9 |
| plain chunks, 3 × | 1.45, 1.56 s | 3.5 | 5.0, 4.6 s | 4.0, 4.1 |

With plain chunks a lost chunk leaves a hole that every later hop inherits, and covering it from two sources gives duplicates.
Parity cannot be forwarded until the body is whole, and a false parity shard cannot be attributed. Shards won on both time and bytes.
The price is that the code is part of the signed format; the commitment has a type tag for that reason.

## What each step gains

Each row removes one step from commit `abef373`.

| without | burst | no hubs | 4G bytes |
|---|---|---|---|
| nothing removed | 1.25, 1.30 s | 3.2 s | 2.2 |
| cut-through (only whole sources) | 4.76, 3.97 s | 12.9 s | 1.7 |
| the margin for loss | 1.72, 1.97 s | 3.9 s | 2.0 |
| weight for slow downlinks | 1.70, 1.67 s | 3.2 s | 2.2 |
| weighted queueing altogether | 1.64, 1.43 s | 3.2 s | 2.1 |
| extra copies of grants | 1.66, 1.43 s | 3.5 s | 2.2 |
| shortened proofs | 1.33, 1.33 s | 3.2 s | 2.2 (radio 1.40 against 1.35) |

One later step took the burst from 1.25 s to 1.02 s: a source gets only half the window until it has delivered, and standing grants stay
in place beside it. The first whole source is usually the publisher, which is the busiest peer. It raises a radio's bytes from 1.35 to 1.56.

## What failed

- **Expiry from the link's retransmission timeout.** Under load that timeout was about 1 s, and one lost grant idled a radio for 1.4 s.
  Expiry now comes from the minimum round trip, and comes early once the downlink has fallen idle.
- **Counting on sources that are still receiving.** They filled the window with pieces that they did not have. No hubs: 7 to 8 s.
- **Smaller standing grants.** At 1 × the need, or with 1.5 shards reserved for each piece, no hubs took over 9 s. At 3 × it gained 4% for 20% more bytes.
- **Discounting standing pieces that were already flowing**, to cut the 4G peers' 2.2 copies. It saved 2% and was removed.
  We guess that the rest is pieces in flight at completion and overlap between standing grants; it was not broken down.
- **Wrong guess: hubs would make cut-through unnecessary.** It gains a factor of 3 even with them.

## What is left

Two 64 KiB orders 16 ms apart, as in `compare-mixed`'s own seed, take 1.9 s on a radio. Their floor is 1.11 s, and 1.3 s with headers and proofs.
The hubs are saturated for the first second by the 4G peers' surplus.
