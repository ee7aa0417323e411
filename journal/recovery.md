# Recovery after a lost disk, and stranded publications

## Problem

The [promise check](promise-check.md) left three defects mitigated, not fixed.

| Defect | Mitigation | Why it was not enough |
|---|---|---|
| 10: peers that lost the same orders end each other's recovery | An empty log needed three confirmations | Four wiped peers, or two with one backup, still agreed |
| 2, 14: an old one-shot command arrives by broadcast | Four rules on issue times and on the first 10 s | An issue time can be 29 days old or 290 s ahead. The rules erred in both directions |
| 13: an order stays at a publisher that is far behind | Broadcast announced it again, from a list in memory | A restart lost the list |

[A snapshot from witnesses](recovery-snapshot.md) has since replaced the result. Rejected options were not measured.

## End of recovery

A digest now has three more bits in its first byte: the sender is recovering, and how complete it is. One bit was not enough:
a peer that kept its disk can have just returned, or be minutes behind on a slow link.

A new network and a partition of wiped peers send the same digests. Only the configuration differs: the new network reaches its
bootstrap peers. A restored peer has an address book and would not visit them, so it is now made to. The timeout of an hour is a
judgment: without it, one dead bootstrap address keeps a new network unsynchronized for ever.

**Wrong guess:** that a synchronized peer may report its completeness at any time. It stays synchronized while it fetches up to 16 orders.
When the partition healed, a peer met its bootstrap peers and reported *local* just before it fetched the backlog, and the spur behind it
ended its recovery. The level no longer rises during a comparison or a fetch.

## Backlog or live

The question is whether the network had the order before this peer started. Only neighbors know, and a monotonic age needs no clock.

| Option | Verdict |
|---|---|
| An age in every push | Every peer pays for every order, and the sender that matters is late itself |
| One neighbor streams what it accepts | Its silence cannot be told from delay, and one late neighbor decides |
| Hold the write until neighbors answer | Simplest, but it adds a lossy round trip to the 30 s on the slowest links |
| **Write the order flagged, poll three neighbors, clear the flag** | Chosen. The log does not wait, and a crash errs toward skipping |

One report of an earlier arrival is proof among honest peers, but lets one hostile neighbor in three withhold live orders from consumers
for a recovery of hours. So it is a veto only for the 2 minutes in which an honest relay can still be late.

**Failure:** the first version cleared the flag only after the write. Two process tests showed that a peer without neighbors then handed its
own publications out in another order, or lost one to a restart. A verdict that precedes the write now applies to the write.

**Two more failures,** which the promise check found on slow links once it stopped trusting the `recovered` flag. Both have a test that fails before b7e46c2.

- A poll waited 26 to 42 s for a stopped partner, and no other poll started meanwhile. It now ends one retransmission timeout after the second answer.
  Ending it at once was rejected, because the third partner holds the veto.
- An age was counted from the sending of the query, so a query that took 10 s made a new command seem older than the start, for good. Such an answer now only causes another poll.

A review showed that each fix could repeat an old command (`internal/peer/recovery_poll_test.go`, 10 of 10 seeds). With one prompt report, one "not held" and the holder offline for 3 s,
the shorter timeout lost the veto; a single live report now keeps the full timeout. And one liar won the poll after two ambiguous answers; missing answers now count against it.
An outage of the holder that outlasts the full timeout, 7 s in that test, still repeats the command.

**Open: a stalled recovery** fails `TestBacklogAfterEmptyOrRestoredDiskIsRecovered/empty` in about 1 of 80 runs under the race detector. A gateway sends a full digest, and then local ones,
because its only partner is now recovering. That station has seen a full digest, refuses the local ones, and waits for the timeout of an hour.

| Attempt | Result |
|---|---|
| A link that has carried a full digest keeps that level | 4 failures in about 300 runs: the neighbor link replaces the visit |
| The serial of the last full digest keeps it, unless it is recovering | No failure in 480 runs. Not kept: the ARMv7 binary was 10,786 bytes over its limit, and **short seed 9106, one of 20, repeated a one-shot command** |

That repetition was not diagnosed, so it may not depend on the attempt. Three peers had lost their disks within 2 s, and a fourth 4 s before them.

The queue of undecided orders is in memory. A restart leaves them flagged, so their one-shot commands are skipped.

## Publications

Letting partners compare with a peer that is far behind does not work: it holds a scattered subset, so every fingerprint differs, and
listing it takes 4 bytes an order, 30 s of a 9.6 kbit/s link for a month. The peer knows which orders can be unique to it, so it offers
those and the partner pulls them. A flag in the log record is atomic with the confirmation and needs no further sync, unlike a state file.
Offers go to one partner at a time, since ten relays would otherwise share the slow uplink for ten copies.

## Results

The tests are in `internal/peer`, in virtual time at 20% loss. For b419a13, the harness got a copy of the daemon's rules.
With the fix, each also passed on 20 other seeds.

| Test | Cases that fail at b419a13 | Now |
|---|---|---|
| `TestRecoveringPeersDoNotEndEachOthersRecovery` | 2 of 2 | 0 |
| `TestPartnerThatIsBehindDoesNotEndRecovery` | 2 of 2 | 0 |
| `TestOldCommandFromLateNeighborIsBacklog` | 3 of 3 | 0 |
| `TestCommandPublishedDuringRecoveryIsLive` | 4 of 6 | 0 |
| `TestNewCommandWhosePushIsLostIsLive` | 1 of 1 | 0 |
| `TestPublishedOrderSpreadsAfterItsPublisherHasRestarted` | 6 of 6 | 0 |

Simulated: the reports of `catch-up-mixed`, `missed-rotations` and `idle`, in which no disk is lost, are identical before and after.
Fault seeds 1 to 500 pass; the simulator now runs the recovery of empty and old disks too.

The cost of polls was simulated with 20 wired peers, 30 on 4G, 10 droppers, and 20 NB-IoT and 20 UHF peers that start on empty disks
75 s before a burst of 50 small orders in a minute. They miss deadlines with and without polls. The counts are higher with them in
all four rows, but single seeds range from 3 to 194, so the size of the effect is not established.

| Missed deadlines | 9df8393 | With polls |
|---|---|---|
| NB-IoT, backlog of 1,000 mixed orders, 12 seeds, of 12,000 | 665 | 682 |
| UHF, the same | 20 | 36 |
| NB-IoT, backlog of 600 small orders, 20 seeds, of 20,000 | 763 | 969 |
| UHF, the same | 57 | 75 |

Real processes, on five cores of a busy machine: short seeds 1 to 12 and 101 to 124 pass. With slow links and all faults, seeds 3602 to 3604
**all fail**, with 16 missed deadlines of 1,188 at slow peers. No other rule was violated, and no fast peer missed a deadline.
