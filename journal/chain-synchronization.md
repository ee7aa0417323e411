# Chain synchronization

All figures are simulated, at 20% loss.

## Problem

A peer must learn rotations before it trusts an order, without letting a false claim stop it, and without a rotation stopping the orders around it.

## When the comparison of heads ends

A fixed 10 s would delay every restart and every small network. Counting any few agreeing links lets an attacker open them and end the wait early.
So only outbound links count, after 3 s; and a peer with no handshake in progress stops after 1 s, since nothing more will arrive.
A link that claims a longer chain and stays silent does force the full 10 s: in `leaked-old-keys` the slowest restarted peers deliver after 10.1 to 10.2 s. I kept that, because the same claim from a slow honest neighbor is what the wait is for.

## Choosing the source

Asking every link that is ahead would fetch each rotation about ten times. The peer asks one, and adds another when the answer is late. For 1,000 generations (705 kB) from four sources:

| Version | Received |
|---|---|
| any answer triggers the next request | 2,163 kB: every hedged link went on to send the whole chain |
| only the latest request's answer does | 1,255 kB |
| hedge after 4 retransmission timeouts instead of 2 | 769 kB |

The chain is written once, when the source has finished. Writing it after each answer would be quadratic.

Links were first asked in table order, in rounds. On review, an attacker that keeps reconnecting could stay ahead of the honest link forever. Now the oldest link goes first for rotations, and pages use a queue in which new and failed links go to the back.

A flat budget for each link (512 KiB, then 4 KiB/s) was meant for leeches, but it also held back a retirement of 60,000 certificates: half of the pages were still missing after 2 minutes. With the first copy free, they cross two hops in 36 to 38 s.

## Orders around a rotation

A rotation blocks nearly every link for a round trip. The first version dropped their broadcast messages and left the repair to digests. Replaying them on unblocking changed the slowest order at `cellular_4g` in `missed-rotations`:

| Seed | dropped | replayed |
|---|---|---|
| 1 (small order) | 3.31 s | 0.45 s |
| 2 (large order) | 3.89 s | 0.92 s |
| 3 (small order) | 1.47 s | 0.29 s |

The sample scenarios rotate only on fast links, so I added 30 days of history and rotations at 15 s and 45 s to `basin-flood`, at 3% of its size. Missed deadlines on seed 1:

| Step | NB-IoT | UHF | the same build without rotations |
|---|---|---|---|
| first version | 106 | 975 | 0 and 9 |
| rotation of 1.5 kB instead of 4.3 kB, small newest pages, large answers paced, slower hedging | 32 | 327 | 1 and 3 |
| bodies continue on blocked links, offers wait for a missing seal page, chain requests reserve downlink | 16 | 138 | 3 and 3 |
| no new request for an envelope that is waiting for the chain | 12 | 39 | 3 and 3 |

Each row also includes that period's changes to broadcast, except the last, and the changes within a row were not measured separately.
On seed 2 the last step changed 144 and 15 to 149 and 12, against 45 and 3 without rotations. So a rotation during a burst still costs deadlines on the slowest links.
The traces showed a feedback loop: envelopes that waited looked like timeouts, broadcast requested them again, and the copies delayed the rotation.

One option remains untried: accept an order of a known generation from a blocked link. An attacker gains nothing from it, since it need not claim a longer chain. But a misled honest neighbor's orders would then get it banned, and it gives up the simple rule that the chain comes first.

## Revocations that a rotation omits

Treating the rotation's set as the whole truth would silently readmit a stolen device whenever a revocation is published during a ceremony. Refusing such a rotation would force a second ceremony.
Peers keep every revocation that they have verified, report the omission, and put it into the next rotation. Only a pin to another branch discards revocations.

## Hostile peers

My first `removed_keys` attackers offered under-signed rotations as soon as they had one key. In a small `leaked-old-keys` fleet, two of the three honest groups then ended without any alarm, apparently because the attackers were banned before their quorum leaked.
They now wait for the quorum when one is coming.

## Outsiders and the sessions for unknown issuers

Chain-only sessions had one limit: 2 open, one every 5 s. An outsider's handshakes took every token, so a stale peer's own dials to newly enrolled relays were refused too.
Nothing in a handshake tells an outsider from such a relay, but an outsider cannot choose whom the peer dials. The limit now applies to each direction.
A second way remained: an outsider could hold an inbound link under the serial number of the relay being dialed. An own dial now replaces such a link,
and the rule for simultaneous dials applies only to two links with the same key. A larger common budget was rejected, since any flood exhausts it.

## No new head on a link that a pin closes

A pin announced the new head before it closed the links. A neighbor that processed the head but not the close replayed the offers
that it had deferred. The seal refuses most of those without a ban, but one that copied a sealed header failed its signature
check and banned the repaired peer. The links now close first.

## Cost of the final design

| What | Figure | Command |
|---|---|---|
| rotation of 5 administrators that seals 9,000 orders | 1,522 bytes | `quorumcast-lab simulate scenarios/missed-rotations.json --trace PEER` |
| 1,000 generations behind, 4G at 20% loss (simulated) | 9.7 s, 737 kB received for a chain of 705 kB, one write, 6 signature checks and 2.3 kB of heap for each generation | `go test ./internal/protocol/chain -run ManyGenerations -v` |
| retirement of 60,000 certificates, 4G at 20% loss (simulated) | a rotation of 12.7 kB, and 1.9 MB of pages over two hops in 38 s | `go test ./internal/protocol/chain -run WholeFleet -v` |
| adoption of 9,000 orders, 20% loss (simulated) | 290 kB: 5 s on 4G, 2 minutes at 25 kbit/s | `go test ./internal/protocol/chain -run MonthOfOrders -v` |
| report at the control room after a partition heals, 20% loss (simulated, 5 seeds) | up to 22 s from a holder on 4G, 33 s from one at 9.6 kbit/s | `go test ./internal/protocol/peer -run AnotherPartition -v` |

## A timeout after the seal page

In `faults --slow-links --seed 951112`, a peer was paused for 35 s while five envelopes waited for their seal page. On resuming it read the page, which cleared
its refusals, and then noticed the 30 s timeout, which refused those orders until the next change of the chain. With 15 neighbors it still lacked them 7 minutes later.
A change of the chain now cancels the timeout. One seed in 2,000 showed it, and only because one of the orders was a one-shot command: the family's
ordinary misses on slow links hide a miss at a fast peer.
