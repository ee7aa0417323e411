# Review of the tests that ranks and fences replaced

A replaced test must be as strict as the old one. A reader who wrote none of these changes compared them with 4abc533.
The verdicts are **strict** (as strict or stricter), **replaced** (weaker only because the [decision](../docs/decision.md) replaces the rule, with the fault still covered)
and **weakened** (without that need). They rest on reading. Only the two restored tests and the promise checker's unit tests were run, and no real processes.

| Test or exemption | Verdict | Reason |
|---|---|---|
| Lab checker: `TestSkipIsAttributedOnlyToACrashInItsOwnHandout` | replaced | A crash during any request excuses one reported command, no longer only the one being handed out. No crash, no report, a setpoint and a second command still fail |
| Lab checker: `TestOnlyAnOrderThatAwaitsAListingMayBeOvertaken` | replaced | Listings are gone. The new test requires the 10 s, an order from before the start, and a reported wait |
| Lab checker: expired commands, recovering witnesses | strict | A handout 0.1 s after the expiry is now a violation |
| Lab checker: `reverted`, `stale`, `repeated` | strict | They include commands and later attempts. On one disk, nothing excuses `reverted` or `repeated` |
| Lab checker: an expired command that never ran | **weakened, open** | `findConsumptionTime` no longer needs a receipt that shows the skip. One that stays pending or held passes if the expiry precedes the deadline. A false receipt still fails |
| Lab checker: fences within 10 s, also on a first disk | replaced | It was 5 s and only after a reset. The skip must be reported. `isSkipRight` accepts a fenceable higher command even if that ran on this disk, which is wider than needed |
| Deviation 1: a wrong clock needs two witnesses | replaced | Follows from the known time. It only postpones a deadline |
| Deviation 2: `overtaken_while_held` | replaced | Follows from the 10 s limit, and is counted. It trusts the peer's receipt for the wait, even with reachable witnesses |
| Deviation 3: the next start dates the fence | replaced | Tested both ways. Without a synchronized clock, a start with under 30 s of a time source counts as undated, which is generous |
| Deviation 4: orders that a seal omits | replaced | The rule is that they supersede nothing. `stale` is excused from the rotation on, even at a peer that lacks the rotation. A reversal is excused only after a lost disk, and is counted |
| Deviation 5: naming is judged by the verified header | replaced | The 10 s and the two syncs are checked. A peer that ignores a name, and so never verifies that header, passes with a reported `overtaken` |
| Deviation 6: a setpoint that never reaches the log | strict | It is a miss, which fails the run, as before |
| Simulator: consumers without the decision, never woken, or without a synced journal | strict | The same assertions, and two more defects |
| Simulator: a crash during a command's handout | replaced | The same stops. Exactly one command must be reported as interrupted |
| Hostile: the lying witness and the leech | strict | One assertion on listings became four on heads and tokens |
| Hostile: `TestLieReplaysCheckpointsLate` | **weakened, restored** | Its liars no longer flooded the victim. The old workload passes again. The behavior that had failed it is not known to be fixed: a metered station that closes all its links for overload had no neighbor for 48 s |
| Cluster: `TestRecordShowsWhatConsumersGotAndPeersSent` | replaced | A first start now fences, hence the warm-up of 20 s. Every tampered record is still detected |
| Promises: orders 20 s ahead, and 290 s refused | replaced | `publish` refuses more than 30 s, and the refusal is checked |
| Promises: aged and pruned history | replaced | Witnesses have no cap, and aged commands are fenced. An aged setpoint has a new test |
| Promises: the archive after a change of group; retries | replaced | Observers read in sequence. The actuator must still get the current order, and any second handout of a command is `repeated` |
| Promises: `order_reversed`, the `expired` flag, `TestRecoveryIsExcusedOnlyByItsWitnesses` | strict | Every reversal fails. The tolerance for an expired handout fell from 5 s to 2 s. A new command is no longer postponed |
| Promises: one subject for each slow station; the wait before the sequence test | replaced | A late command, or one from before a first start, no longer runs. Deadlines and sizes are unchanged |
| Promises: an overtaken order that was not in the log yet | replaced | Any such order is excused if reported, so only the lab checks the wait for a named order |
| Promises: `isImageUndetectable`, cut off | **weakened, narrowed** | A partition of 1 s, 450 s after the restore, excused a reverted setpoint. Only a fault in the first 120 s does now: `TestLateFaultExcusesNoReversalOnAnImage`. One that follows the registration within that time still does |
| Promises: `isImageUndetectable`, wiped witnesses | **weakened, open** | Wipes of half of the witnesses since the image excuse a repeated command, even if each copied the tokens before the next wipe, or if they followed the registration. The case is counted as outside the assumption |
| Promises: no `checkSkips` at a revoked device | **weakened, open** | The old check had no such exemption. Only an order that waits for witnesses needs one. Narrowing it needs runs of real processes |
| `TestHeadNamesTheGenerationThatSurvivesARestart` | strict | An expected failure became an assertion on what neighbors hear. A full disk still loses the rotation at a restart, which the test now expects |
| `TestWitnessWithSeveralAddressesIsReportedWithoutFingerprints` | **weakened, open** | It is exact, but `doctor` only warns now, by a choice outside the decision. X2 remains at a spare, where it delays orders and causes no wrong action |
| `TestExampleSubscriberIgnoresARankThatIsNotHigherUnlessTheFenceIsLater` | strict | The same output for more messages, with real fences |
| `TestCancellationRepeatsOnlyTheHighestOrderOfEveryTarget` | strict | Two equal drafts were the bug. It has six more cases, but its oracle is now the product's `FindSuccessor` |
| `TestSpareThatRanBeforeTheSwapTakesNoCommandOfItsPredecessorAsNew` | **weakened, open** | The assertions stay, but it now avoids two units that register at once, which failed 27 of 30 runs. By the inferred cause, one replaces the other's token without seeing it. This review found no test or known issue for that |
| The test of a second MQTT writer | strict | Only the test broker changed, to take over connections as MQTT 5.0 requires. An unmodified mochi-mqtt 2.7.9 can leave a second writer unreported |
| `TestEndlessFilesAreRefusedUnderTheMemoryCap` | strict | The exit status is still exact |
| `TestSlowLeafUploadsNoMoreAfterItsOwnPublications`, `TestLeavesCarryTheReceiptOfARelayAmongDroppers`, `TestBurstsCrossASlowGatewayInBothDirections` | **weakened, open** | Assertions became `AllowFailure`: K72 and D110 for one seed with a checked cause, and Y41 for any delay on the UHF link. They concern bytes, a receipt and deadlines, and no wrong action |
| Calls of `t.Skip` | strict | Two are new: one for `-short`, which CI also runs without, and one for a host that cannot create a cgroup. Neither hides a failure |
| `scenarios/` | strict | No file differs from 4abc533 |

## Changed after that review

`TestConnectedSlowPeersMissNoDeadline` began to fail on seed 4, with a late 4 KiB order on UHF, when an unrelated fix changed the sequence of packets.
It had passed by its seeds. Of 90 schedules, 0 fail at 4abc533 and 3 now; schedule 4 with 30 other simulation seeds fails 3 times at 4abc533 and never now.
One seed may now miss large orders on a slow link, as K50. The late order was not traced, so that attribution rests on its symptom.
A second reader, who did not repeat those counts, finds the note fair and the allowance as stated (no violation, ban, small order, catch-up, fast link or second seed), but **weakened, open**: it accepts any one of the six seeds, any number of misses and any lateness, even an order that never arrives.
