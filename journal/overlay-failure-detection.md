# Noticing dead links within the deadline

All figures are simulated, at 20% loss in bursts of 4.

## Problem

Keep-alives go one way and are not answered, so a partition is silent. The first version waited for a periodic digest (25 s)
to time out (about 14 s), probed the other links, and waited for those to time out too. `partition-churn` passed, but only
because its first order comes 60 s after the partition. We made a harder variant: orders start 0.5 s after the partition,
twice as many at three times the rate, with the heal at 100 s.

| scale 0.1, seed 1 | missed | last peer |
|---|---|---|
| wait for timeouts | 174 | 59.6 s |
| test after 15 s of total silence, and replace links that do not answer at once | 0 | 26.1 s |

The test probes one link, then two more, then all, so a healthy peer pays for one probe. It raised a symmetric tablet
from 84 to 102 MB a month, with digests every 25 s. Metered peers cannot pay that: they test only for 2 minutes after an
order, within a budget, which cost LTE-M peers about 1.3 MB a month in `idle`. A partition in a quiet period can still make them late.

Skipping a keep-alive after any other packet would save bytes. We did not, because a burst of orders would then align the
phases of all links, and a metered peer relies on spread phases to notice a new address.

## Probes of full relays

In `idle`, relays behind NAT used 112 to 121 MB a month over five seeds. A trace of 20 of them showed 9 MB of pings from public relays, and as much again in answers.
A full relay probes silent inbound links whenever somebody applies, and keep-alives, being unauthenticated, did not count, so every idle link looked silent.
They count now. A dead peer sends none, and is still probed 30 s after its last sign of life.

On the worst seed, that alone gave 110 MB instead of 121, and 87 instead of 105 at a symmetric tablet. A quarter of the saving is lost, because the relays' pings had
postponed the peer's own probes. With the [new quotas](overlay-honest-links.md), five seeds give 105 to 108 MB.

Keep-alives could postpone those own probes too, which cost about 20 MB. We did not try it: one surviving link behind NAT would then hide the loss of all hubs.

## Finding a live relay

On `partition-churn` at scale 0.15, seed 5, one peer missed by 0.5 s. After a long fade it had no link and no budget left, and
tried its candidates in turn, one every 2 s; most were across the partition. Now the first 16 attempts at a candidate cost a quarter,
and those heard last go first. The slowest live delivery in the south over five seeds fell from 30.5 s to 17.2 s. The two changes were not measured apart.

## Pings before dials

A ping is 47 bytes and an initiation about 310, retransmitted up to nine times. Dialing dead bootstrap addresses cost a
peer behind NAT 11 kB of its hourly 166 kB, so only a peer with fewer than four links dials an address that has not answered a ping.
It must: otherwise a flood that exhausts the honest relays' budget for pongs would leave only attackers answering.

Loss bursts in the model count packets, not time. Three pings to the only bootstrap address often all fell into one burst and
delayed a join by over a minute, so a peer that has never joined sends eight in each attempt.

## Reflected signals

Found by review, and reproduced in `signal_test.go`. One reflected ping marked a configured address as the peer's own until a
restart. The mark now expires after 20 s. A public peer cannot tell that reflection from finding itself in the bootstrap
list, and a lone bootstrap peer should stay silent, so there it lasts 2 hours. A rendezvous peer could also have a candidate
removed, by echoing the ping or by answering from another address. Both are now ordinary failures of the attempt.
