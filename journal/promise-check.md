# The independent promise check

## Problem

Each package was tested by its author, and the lab's checker sees only log entries. Nothing checked what a client sees
when faults, ceremonies and consumers meet. [Promises](../docs/promises.md) lists the promises and describes the check.
All figures here are from real processes on one shared 32-core machine, at a load average of about 40.

## Choices

| Question | Choice | Reason |
|---|---|---|
| Loss and partitions | A UDP relay with one socket for each peer | It needs no privileges, and gives one-way partitions and NAT. The kernel had no `netem` |
| Full disk | `prlimit` on the file size | No privileges, and it can tear an append at any byte |
| Stepped clocks | Only the authors' clocks, through `--issued-at`, and pauses | A static Go program ignores `LD_PRELOAD`, and time namespaces leave the wall clock alone |
| Time of delivery | When the follower has the entry | `delivered_at` is the product's own claim |

## Runs

Short: 8 honest peers, 12 s of faults, about 36 orders and 21 faults. Long: 16 peers, 240 s, about 209 orders and 80 faults.

| Run | Product | Seeds | Result |
|---|---|---|---|
| 1 | Before any fix | Short 1 to 33 | 22 pass. 8 repeat a one-shot command: 2 by defect 1, 6 by defect 2. 3 abort by test error A |
| 2 | Before any fix | Long 101, 102 | 101 repeats three one-shot commands (defect 1). 102 aborts by test error A |
| 3 | Fixes 1, 2, 6, 7 | Short 4 to 33 | 27 pass. One each: defect 4, defect 5, test error B |
| 4 | The same | Long 101, 102 | Both pass |
| 5 | Also fixes 4, 5 | Short 1 to 60 | All pass |
| 6 | The same, on a later main | Short 61 to 120 | 58 pass. 106: defect 3. 77: test error C |
| 7 | The same | 201: 28 peers, 480 s, 411 orders, 160 faults | Passes, with 15,758 deadlines |
| 8 | All fixes | Short 61 to 120, long 101 | All pass |
| 9 | All fixes, and the fix of C | Short 1 to 30 | All pass |

Apart from test error C, the slowest live delivery took 9.9 s and the slowest catch-up 10.0 s. These fleets are small
and their links fast, so that says nothing about the field's margins.

## Defects found by the check

1. **A restored log was not flagged `recovered`.** A consumer that was behind in the backup got its one-shot commands
   again, and its old setpoints before the peer had caught up. Two tests expected that, against the design; they now
   expect the flag. The store records how many entries came from the copy.
2. **An honest neighbor presented old orders as live.** A peer that catches up broadcasts what it had missed, and a
   recovering peer handed those one-shot commands out again as attempt 1. The manual said that only a hostile neighbor
   could. Such an order is now backlog if it was already listed as missing, or arrives in the first 10 s and is no newer
   than the neighbors' newest. Rejected without measuring: flagging every order during recovery, which skips live
   commands for hours on a slow link. The rule is a heuristic, because an order does not say when it was first published.
3. **`synchronized` came before adopted orders.** The peer had refused them under an older chain, or before their
   supplement. Recovery ended and they arrived as new. The status now waits for the new comparison and for claimed
   amendments. Run 6 hit it once in 60 seeds, and one run of a mutant below repeated a one-shot command too; that history
   was not kept, so its cause is unknown.
4. **`attempt` fell back to 2** when the outstanding order was damaged and repaired.
5. **Publishing a damaged order** reported `duplicate: false`.

## Defects found by reading

6. **A forged order was delivered after `chain pin`.** A header verified on the false branch stayed verified, so an attacker
   could withhold the body until after the repair. Queued writes had the same gap. A verified order now names its generation.
7. **A pinned peer was banned by its neighbors,** because it served what it had delivered on the false branch. It then
   missed true orders. It now verifies what it serves.

Each of the seven has a regression test. Those of 1 and 3 to 7 were seen to fail before the fix; that of 2 asserts a field
that the fix added.

## Errors in the check

- **A.** The disk faults assumed that a data file exists, which is false just after a wipe.
- **B.** The attacker's isolation leaked through another peer's one-way partition. That peer had missed the rotation, and
  delivered the order of removed keys. This is the case that the threat model excludes, and it shows that it is real: a
  running peer that is cut off for a second is protected only by the erasure of the old keys.
- **C.** A peer was killed 110 ms after confirming an order that had not spread, and the damage hit that only copy. Nobody
  else got the order in 120 s, and nobody could. The check now publishes the file again in that case, and only then.

No deadline, rate, seed or rule changed.

## Review of changed tests

A reader who had written none of them checked every change to an existing test, to the lab's checker and to the hostile
behaviors from commit 9acf3be to ab2b48c. [specification-review.md](specification-review.md) covers the earlier ones.

| Change | Verdict |
|---|---|
| Correction C (c79f226) | **Easier than needed.** It published again whenever the control room lacked the order, also if another peer held it, which could hide a failed repair. Now it does so only while no other peer has the order |
| Correction A | As strict: without a data file, every write fails instead, and there is nothing to damage |
| Correction B | Narrower, but within the threat model. The check no longer lets a stale peer hear removed keys; `TestReturningPeerWithOneHonestNeighborRefusesRemovedKeys` and `leaked-old-keys` do. A and B precede the check's first commit, so only their result was read |
| Restored log (177af0d) | Stricter: the old expectation repeated a one-shot command |
| `TestSilentLinksAreReplacedOnlyWhileFewLinksOffer` (5842298) | **Easier.** A leaf with one useful link got 20 orders instead of 12, and the threshold of 3, which still holds for relays, lost its test. Both are restored; only the new case of four useful links has 20 |
| `TestCorruptionIsReportedAndRepairedWithoutSecondDelivery` (3eef81f) | **Easier.** Publishing repaired the small one of the two entries that neighbors had to repair. A third entry is now damaged for that |
| The lab's checker can exclude the peers of a lost machine (ab2b48c) | Sound: such a run fails, and a test asserts that |
| Large overlay fleets skip short runs (f604229) | The same in a full run. They no longer run under the race detector, and have one goroutine each |
| Hostile peers drop detoured receipts (1ce8dfa); a flood of duplicates (4d446c2); more text required of the demo (0e4b67d) and of the MQTT bridge's reason (8ce5bf1) | Stricter |
| A new parameter (5f96c81), parallel runs (4985fa1), names (0d9d77e), a shared function (ab2b48c), the threshold of 30 (548f5f1) | No assertion weakened |
| All others | They only add tests |

### Check of the three restorations

An independent review compared 35f49a4 with 9acf3be and ran the three tests. All pass.

| Test | Verdict |
|---|---|
| `TestSilentLinksAreReplacedOnlyWhileFewLinksOffer` | **At least as strict.** One useful link and 12 orders is unchanged. "Three useful links end replacement" moved from the leaf, whose threshold is now five, to a relay. Each threshold is tested from both sides. Three mutants fail it: a threshold one higher, one lower, and 12 more orders of evidence |
| `TestCorruptionIsReportedAndRepairedWithoutSecondDelivery` | **Stricter.** Neighbors alone must repair the same two entries as before, and the final comparison is unchanged. The third entry only adds assertions |
| `republishDestroyedOrders` | **As strict as a correct test can be, but not identical.** The check did not exist at 9acf3be. Its first version (dd27172) never published again, and so demanded the repair of an order that no peer had. Now it publishes only while no other peer's follower has seen the order, and otherwise fails unless the order reaches the control room in time. One gap remains: a copy that a stopped peer holds, but its follower has not read yet, counts as absent |

## Can the check fail?

`TestCheckerAcceptsValidHistoryAndDetectsEachViolation` alters a valid history in 33 ways. Six broken builds were also
run, on short seed 1:

| Mutation | Violations |
|---|---|
| Every signature is valid | 159 `authentic`, 21 `deadline` |
| Seals are not checked | 81 `authentic` |
| Catch-up ignores a quarter of the orders | 31 `deadline` |
| Acknowledgements are not saved | 20 `consumer` |
| Consumers get superseded orders | 57 `actuator` |
| `publish` confirms before the write | None on seed 1; `durable` on 8 of seeds 2 to 10 |

The counts of `deadline` include the revoked device, which an aborted run has not yet marked as exempt.

## Following the manual

The commands of [Deployment](../docs/deployment.md) and [Key ceremony](../docs/key-ceremony.md) worked as written on four
peers: both kinds of enrollment, a rotation that retires the enrollment key, a supplement, erasure and a revocation.
Not tried: the package, systemd, passphrases and a real fork. A revoked device did not learn of its revocation, so
`doctor` blamed its link; see below.

## Later fixes, from reading

Each has a regression test.

| Defect | Fix |
|---|---|
| Orders delivered on a false branch superseded true ones after a pin, and one from the far future made the peer refuse true orders as too old | The pin saves their IDs before the chain, and the log and the window leave them out. Rejected: verifying the log again, which cannot judge pruned orders; emptying it, which destroys the evidence and repeats deliveries |
| A crash between the writes of a pin kept the false branch's amendments | They are removed before the chain is written |
| A record whose wait for a seal page timed out got status 422 | Status 503 |
| A revoked device blamed its link | The last packet of each link carries the revocation |

**Found by a later run** (short seeds 1 to 12; 11 passed). In seed 5 an author got no confirmation and published a one-shot
command again, at a peer that had delivered it and then lost its disk. Publications never counted as backlog, so the
command was repeated. They now follow the rule of defect 2 once a neighbor's digest has arrived. One that precedes every
digest is still taken for new: presuming otherwise would withhold every order from the consumers of a peer without neighbors.
With the fix, short seeds 1 to 40 pass.

An order's ID binds the number of its generation, not the hash. So a true order whose header the false branch had
signed too stays flagged `superseded` until the log is deleted.

## Repetition after the slow-link changes

An independent check. Real processes, on a busy 32-core machine. No failed seed was run again on the same build.

| Run | Commit | Seeds | Result | Deadlines | Worst live, catch-up |
|---|---|---|---|---|---|
| 10 | 1d52934 | Short 1 to 60 | All pass | 18,807 | 10.5 s, 10.7 s |
| 11 | 1d52934 | Long 201 to 203 | All pass | 11,231 | 7.1 s, 7.0 s |
| 12 | f611e06: the same product, with the `coverage` rule | Short 1, 2 and 61 to 100 | **40 of 42 pass.** 64: defect 8. 80: aborted, see below | 12,966 | 9.9 s, 11.1 s |
| 13 | 1d52934 with the fix of defect 8 | Short 61 to 120 | All pass | 18,759 | 7.5 s, 8.8 s |
| 14 | 4adef3b, without that fix | Short 121 to 160 | **39 of 40 pass.** 131 repeats a one-shot command | 12,426 | 10.5 s, 5.5 s |

**Defect 8: recovery ended while backlog was left to broadcast.** A wiped peer reported `synchronized` with 30 of 35 orders.
The other five came 8 s after its first listing, which is the time for which catch-up leaves an announced order to broadcast. They were not flagged
`recovered`, and two one-shot commands were repeated. Such orders did not count as missing, although they were known to be late.
A virtual-time test reproduces that: synchronized with 29 of 30. Seed 131 has the same symptom, just after another peer had caught up on
that order; its history does not prove the same cause. At 2 failures in about 140 seeds, run 13 alone would not show that the fix works.
The fix makes the end of recovery wait for those orders. Rejected: changing the reconciler's own `Synchronized`, which an existing test fixes.
The fix came after 4adef3b.

**Seed 80.** A paused daemon ended by SIGHUP in the second in which the shell that had started the check exited. That is what the kernel sends to an
orphaned process group with a stopped member, and nothing in the repository sends it. Keep the shell open during a run.

### Review of broadcast, link and overlay from 2f2e511 to 1d52934

Simulated at 20% loss, on fleets of 4 to 25 peers.

| Finding | 2f2e511 | 1d52934 | 4adef3b |
|---|---|---|---|
| A relay whose only path is an LTE-M leaf: a 256-byte order | 8 to 223 s | 7 to 214 s | At most 1 s, but unchanged if two other relays subscribe to that leaf |
| The same, after one order of 64 KiB | 16 to 18 min | 6 to 37 h, since fe6255a | At most 1 s; with two other subscribers, 3 h to over 48 h |
| One false announcement every 5 s: runs in which a slow or metered peer had no push for the whole hour | 0 of 9 | 8 of 9 | 0 of 9 |
| One every 3 s: further bytes that a metered peer sends in an hour | 252 kB | 899 kB | 257 kB |
| A peer's own outage: addresses left in a book of 24 | 24 | 18 | 24 |

Wrong guess: that closing wasteful links caused the second row. The figures were the same without it.
Honest bursts of 50 orders closed 1 of 384 links at 1d52934, and a relay that caught up closed none.

| Change to a test | Verdict |
|---|---|
| Replays that close a slow link (b2b2bf7) | **Easier:** 60 instead of 20, and UHF took 25. Duplicates of new orders became cheaper on purpose, but the full charge lost its test. Replays of an old order are now held to 20 |
| Seven useful links at a leaf instead of five | As strict: the cases follow the constant from both sides |
| All others in `internal/peer` and `overlay_test.go` | They add tests or assertions, or rename |

The tests of `internal/peer` passed without the piece count, without the pause of pushes, and without broadcast's report of a withheld order.
The first two now have a test that fails without the rule. The third has none.

## After the fix of recovery

Seeds 61 to 240 on 4adef3b with that fix: 179 of 180 passed, and no one-shot command was repeated. **Seed 124 failed.** A metered peer confirmed an order and was killed
before it had offered it. After its restart it refused the order to every relay as busy, for the whole two minutes. It limits what it serves to relays that seem
up to date, and their digests had seemed so, because they held more than it did when they arrived. It now compares each stored digest with what it holds at the time.
`TestOrderThatOnlyAReturningLeafHoldsReachesTheRelays` failed before that change. With it, at fd00f0f, seeds 101 to 200 all passed.

In the simulator, fault seed 544 failed at c7a713d, the only one of 10,000: a partition cut all links of a peer whose restored address book lacked both relays on its side.
All 10,000 passed at 4adef3b, by chance; the [cause](overlay-sampling.md#size-of-the-book) was fixed later.

## Repetition with slow links

An independent check. Real processes, confined to 5 cores of a busy machine, which runs 15 to 18 saturated. No failed seed was
run again on the same build. Without `-slow-peers`, the load, the faults and the deadlines are as before.

| Run | Commit | Seeds | Result | Deadlines | Worst live, catch-up |
|---|---|---|---|---|---|
| 15 | 91e4389 | Short 3001, 3025 to 3031, 3046 | **7 of 9 pass.** 3028, 3031: defect 9. The batch of 60 was stopped to free the cores, which interrupted 3022 to 3024 | 2,566 | 4.4 s, 6.2 s |
| 16 | 91e4389 | Long 3101 to 3103 | All pass | 12,991 | 12.1 s, 15.4 s |
| 17 | 91e4389 | 3201: 28 peers, 480 s | **Fails.** 38 repeated one-shot commands: defect 10 | 13,829 | 14.6 s, 7.6 s |
| 22 | 91e4389 | Short 3061 to 3080 | All pass | 6,184 | 5.7 s, 10.8 s |
| 23 | Trial build A | Short 3021 to 3040 | All pass | 5,848 | 5.6 s, 5.6 s |
| 24 | Trial build A | 3201: 28 peers, 480 s | Passes | 12,114 | 11.4 s, 10.3 s |
| 27 | Trial build B | Long 3111, 3112 | Both pass | 7,183 | 14.3 s, 9.3 s |
| 28 | Trial build B | Short 3701 to 3730 | All pass | 9,161 | 7.5 s, 12.7 s |

Build A is 441d1a3 with a relay that announces the last 15 s to every new slow neighbor. Build B is 38d2c00 with the second fix of defect 10.

The runs below have 12 fast, 2 NB-IoT and 2 UHF peers, and 20 orders a minute for 240 s: on average half of the load for which UHF has the promise.
The counts are those of the slow peers. Every late order arrived in the end, unless the peer's disk was replaced first. Apart from defect 9 in seed 3305, only `deadline` was violated.

| Run | Commit | Faults besides those of neighbors | Seeds | Pass | Missed deadlines, of about |
|---|---|---|---|---|---|
| 18 | 91e4389 | At all peers | 3301, 3302 | **0 of 2** | 17 of 760 |
| 19 | 91e4389 | At all peers | 3303 to 3305 | **0 of 3** | 13 of 1,490 |
| 20 | 91e4389 | At fast peers (`-fail-slow-peers=false`) | 3401 to 3403 | **1 of 3** | 6 of 1,050 |
| 21 | 91e4389 | One (also `-fault-interval 240s`) | 3501 to 3503 | **1 of 3** | 14 of 1,020 |
| 25 | Trial build A | At all peers | 3301, 3302 | **0 of 2** | 12 of 750 |
| 26 | 38d2c00 | At all peers | 3601 to 3603 | **0 of 3** | 24 of 1,360, and 2 at fast peers: defect 13 |
| 29 | Trial build B | One | 3511, 3512 | **0 of 2** | 18 of 680 |

In run 21, 48 of 60 neighbor faults hit the slow peer's busiest sender, and the others its second. Two rules apply to slow peers only, and were chosen before
the first run: the scenarios' extension to the end of the busy period, and 120 s for an order that some peer had before the slow peer's return.
An order that spreads only after a partition has 30 s from its delivery at a connected peer, as on fast links; the scenarios would allow 120 s.

**Defect 9: an order adopted after recovery was not flagged `recovered`.** A wiped peer refused the orders that had missed a seal, and ended its recovery
before the supplement existed. It then repeated their one-shot commands. The saturated cores stretched the ceremony to 16 and 25 s, which exposed the defect; a real one takes longer.
In seed 3305, recovery ended 54 ms after a rotation, and sealed orders followed unflagged. Since 441d1a3 the log records the generation at the end of recovery,
and flags every later order of an older one. `TestOrderAdoptedAfterRecoveryIsRecoveredBacklog` fails at 91e4389.

**Defect 10: two wiped peers ended each other's recovery.** One reported its first synchronization with 0 of 214 orders, 2.5 s after another empty peer had joined its partition.

| Attempt | `TestTwoEmptyPeersDoNotEndEachOthersRecovery` |
|---|---|
| 91e4389 | Fails 2 of 2 |
| An empty log never ends recovery | Fails: a new network never reports `synchronized` |
| First fix (441d1a3): an empty log needs three neighbors, or one for each bootstrap address | Passed once, and was wrongly taken for a fix. Then fails 20 of 21 |
| Also: a peer with an empty log does not broadcast what it catches up | Fails 12 of 20: a new neighbor counted before its digest had arrived |
| Second fix, also: only partners that have confirmed count | Passes 30 of 30 |

The second fix was committed after these runs. It is a mitigation: enough peers that have lost the same orders, or two with the same backup, still confirm each other. A digest does not say that its sender is recovering.

**Defect 11: a slow peer that has just returned gets live orders late.** In runs 18 and 19, 27 of 30 misses were orders published within 20 s of the return. Nobody announces
an order that passes during the handshakes, so it waits for catch-up. The simulator shows the same without a host: 12 wired, 4 NB-IoT and 4 UHF peers, the same load,
an outage of 14 s at the slow peers, seeds 1 to 30.

| Missed deadlines, simulated | 91e4389 | Announcing 15 s | 38d2c00 |
|---|---|---|---|
| Kept disk | 9 | 2 | 1 |
| Empty disk | 77 | 21 | 40 |

**Defect 12, partly fixed: repeated failures of feeders delay orders at a slow peer that never fails.** In runs 21 and 29, small orders took up to 47 s, and those of 4 KiB up to 115 s.
29 of the 32 misses were on UHF. Fast peers had every live order in 8 s, so the host was not the cause. Simulated, with a fixed sequence of victims instead of the busiest sender,
3 of 40 seeds fail at 91e4389, and 8 of 40 with two key rotations. The mechanism was not isolated. In seed 3502, three sealed orders arrived together 32 s after
the peer had the rotation, which suggests a late seal page. A trace later confirmed that, and 6f013ce [halves the simulated misses](slow-feeder.md#orders-that-a-rotation-overtakes).

**Defect 13: an order stayed for 217 s at the slow peer that had confirmed it.** In seed 3602, a wiped UHF peer confirmed 128 bytes 15 s after its start, and just after it had fetched the chain.
It was down for 53 s of that time. Every other peer got the order only when the publisher's own catch-up was about to end. Probably the first push reached nobody, and relays do not
query a partner that is far behind. This was seen once.
`internal/peer/publication_test.go` reproduces it in five cases, which all fail before 649eb99. The order must not be the publisher's newest, since an unknown issue time in a digest starts a comparison:
a first version of the test missed that, and passed without any fix. A peer that publishes while disconnected or catching up now announces the order again after 10 s, and to its next neighbors.
The list is in memory, so a restart before then brings the delay back.

## Runs after these fixes

| Commit | Run | Passed | Violations |
|---|---|---|---|
| 649eb99 | Short, seeds 4001 to 4024 | 24 of 24 | |
| 649eb99 | Slow links, all faults, seeds 3602 and 3603 | 2 of 2 | |
| 6f013ce | The same, seeds 3602 to 3604, while other jobs saturated the host | **0 of 3** | 30 deadlines, and defect 14 |

The two slow batches differ in host load as well as in commit, so they do not compare the commits.

**Defect 14: a wiped slow peer repeated a one-shot command.** In seed 3603, an order from 14 s before the peer's start arrived 66 s after it, unflagged and in the middle of its recovery.
So it came by broadcast, probably from another slow peer that was late itself, and the evidence rule covered only the first 10 s. A broadcast during recovery is now also backlog
if it is older than both the daemon's start and a held order. The price: a one-shot command that was drafted before the start, and is published during the recovery, may be skipped.
An order with an issue time in the future is not covered. The rule has a unit test; the run itself was not reproduced.

Short runs then passed 24 of 24 at 6f013ce (seeds 4101 to 4124) and 20 of 20 at 75ac459 (4201 to 4220). Three slow runs at 75ac459 gave no result: their paused peers got SIGHUP
at the same instant, when the shell that had started the runs ended. Their partial histories list late orders, which were not analyzed.

## After the new recovery and slow-link failover

[recovery.md](recovery.md) replaces the mitigations of defects 2, 8, 10, 13 and 14, and [slow-failover.md](slow-failover.md) has the work on 11 and 12.
Real processes on one busy machine. No failed seed was run again on the same build. *Slow* has all faults; *wipe* has no fault but the empty disks of two slow peers.

| Commit | Slow | Missed deadlines at slow peers | Short | Long | 28 peers | Wipe |
|---|---|---|---|---|---|---|
| Trial build before f8a61ab | **6 of 12** | 9 | | | | |
| f8a61ab | **6 of 12** | | | | | |
| Traced build before 8d63ae2 | **13 of 24** | | | | | |
| 6715386, checked independently; load average up to 337 | **8 of 24** (6001 on) | 51 of 9,093 | 100 of 100 | 3 of 3 | 1 of 1 | **14 of 16** |
| The same with traces | **3 of 12** | | | | | **23 of 24** |
| b7e46c2 | **14 of 24** (7001 on) | 19 of 9,126 | 60 of 60 | 3 of 3 | | 16 of 16 |
| a3bde9f, beside 30 simulations | **10 of 24** (8001 on) | 43 of 9,140 | 60 of 60 | 3 of 3 | 1 of 1 | 16 of 16 |

**Defect 15** (seed 5204, third row): a partner that had been suspended reported an old order as prompt, and a wiped peer repeated that one-shot command. 8d63ae2 fixes it. No later run repeated one.

The checker had trusted the `recovered` flag, so it could not see a new command that was wrongly skipped. The rules `live` and `backlog` were added at 6715386, where 12 of 24 slow runs pass without them.
They found **defects 16 and 17,** the [two failures of polls](recovery.md#backlog-or-live). 17 is fixed, and 16 only in part: commands that waited over 60 s fell from 19 in 7 runs to 4 in 2 at b7e46c2, and were 11 in 5
at a3bde9f, which gives up part of the shorter timeout for safety. At 6715386, 59 of the 245 new commands that arrived during a recovery were never handed out, many because the daemon was stopped
before its poll ended. `live` excused all of them as documented limits, and that count was not repeated. Not tried: several polls at once, and keeping undecided orders across a restart.

## At 28658a59

An independent tester (a model) ran 10 loads on fresh seeds on real processes: 526 faults, 14,382 deliveries and 983 MQTT orders. No log lost, duplicated or forged an order, and no daemon crashed.
Its checkers flagged 519 violations, which it assigned by their circumstances:

| Class | Count |
|---|---|
| K5 | 282 |
| U12's reversals, and the reports of reversals | 95 and 43 |
| Reported setpoints that a later command withheld | 26 |
| K4; K11; K10 | 17; 15; 6 |
| Peers that still ran f9d45ab | 17 |
| Reported final states behind a capped gateway | 8 |
| K1, K30, Q52 | 3 each |
| An error of the checker | 1 |

The fixes of C71, H72 to H74 and V71 came after that check. At the same commit, `test/upgrade/drill.py` passed from f9d45ab, with 21 peers and 149 orders.
