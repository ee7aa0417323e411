# Where the checks needed a reading

## Problem

The deadline rules fit in one paragraph, and faults combine in ways that the paragraph does not spell out. A lenient
reading hides misses. A strict one can demand what no protocol could do, and then a real miss drowns in false ones.

## Choices

| case | options | choice, and why |
|---|---|---|
| The entry peer stops after it confirms | (a) every peer is "cut off" and gets 120 s; (b) the stop never matters | Neither. (a) would remove from the live figures every order whose entry peer loses power within 30 s, which is the case that the flood scenario exists to test. (b) is impossible if the order never left. The pair stays live if another honest peer had the order and stayed in reach. |
| A peer on a slow link is interrupted after 30 s, but before its extended deadline | (a) a miss; (b) a new 120 s | (b). "All that time" is read as up to the deadline. A small order has no extension, so for it nothing changes. |
| An order falls due twice at one peer | (a) feed it to the ideal queue once, at its last due time; (b) feed it twice | Neither. (a) shortens, after the fact, the busy period under which other orders were on time; (b) counts two copies. The second feed replaces what the queue still holds of the first. |
| "Extended to the end of the busy period" | (a) that end plus 30 s; (b) the later of that end and 30 s | (b), the stricter one. |
| A missed pair is never delivered | (a) leave it out of the latencies; (b) count the time for which it waited | (b). With (a), a protocol that drops its slowest deliveries improves its `max`. |
| Packets that a NAT refuses | count as received, or not | Not counted, since the peer never sees them. `nat_drop_count` reports them. |
| A full queue | drop if the packet would *finish* after `queue_ms`, or *start* after it | Start. The first version used finish, and was changed to agree with the external link emulator. |
| The core writes an order twice | hide it as the real store does, or report it | The simulator reports it as `duplicate`. The store's idempotence is a second defence, and should not hide the failure of the first. |

## Random fault schedules

The first generator drew faults independently. Of its first 1,000 seeds, 17 failed (simulated), and two more kinds of
failure had shown in the first 200. Each was traced:

| cause | seeds | outcome |
|---|---|---|
| An `eclipse` peer cut off honest peers, even bootstrap peers, for 40 to 200 s. In the traced seed, a peer that the attacker dialed first stopped asking its bootstrap peers. | 11 | a defect of the overlay |
| After a rotation, a partition left the chain and seal requests to walk dead links one at a time | 1 | a defect of chain synchronization |
| A 64 KiB order took 41 s to a metered peer among droppers, with whole bodies sent down a tree | 1 | the tree was replaced |
| A peer started on an empty disk while no bootstrap peer was reachable | 4 | a defect of the generator: the disk holds no other address |
| An order of a new generation entered in a partition that the rotation could not reach, and was rightly refused | 2 of the first 200 | a defect of the generator |

The checker was not loosened for the last two. A scenario file with those faults still reports the misses; the generator
no longer draws them.

With the overlay and chain defects fixed, two more batches of 7,000 and 8,000 seeds had five distinct failures (simulated):

| seed | cause | fix |
|---|---|---|
| 1204 | The entry peer rightly refused an order that a rotation left unsealed, and the checker counted a miss at every peer, even those that delivered it. | The checker: an unsealed order may be refused by its entry peer too. |
| 5741 | A rotation overtook a 64 KiB body. The complete body was discarded while its seal page was on its way, stallers restarted the fetch as its only sources, and their trickle made catch-up defer the order without end. | The body waits for the page. Catch-up defers only while the downlink is really busy; that alone did not fix the seed. |
| 5547 | Droppers on no side of a partition stayed audible, so a peer never tested its dead honest links. | Only neighbors that offered recent orders count as heard. In `idle` at a quarter scale this costs up to 1.9 MB a month. A dropper that offered one of the last eight orders still hides a partition. |
| 1465, 2786 | A peer that had just started accepted a published order, learned of a rotation before writing it, and refused it at once because the seal page had not arrived. | The publication waits for the page. |

Seeds are chaotic: any change to the protocol moves the failures to other seeds. So each of these has a test of its own,
and each test of a product fix was seen to fail without that fix.
