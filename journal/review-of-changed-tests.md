# Review of changed tests and narrowed promises

An independent reviewer (a model), who wrote none of the changes, checked them at a6c017e. Rows that name cae7888 were checked there.
Mutants are changes of the product in a separate clone. Only the MQTT test and the promise check ran on real processes; all other figures are simulated.

## Tests

| Test and change | Verdict | Evidence, and the edit that restores it | Action |
|---|---|---|---|
| `TestFirstAppendTakesTwoSyncs`, `TestAppendTakesTwoSyncsAndDuplicatesTakeNone` (f5c21e5) | Asserted a bug, rightly replaced | One sync was K15. The count is still exact: both fail with one sync and with three. | None needed. |
| Both `TestLateDetectionOfRestore...` (df36b8e, 32dcd0d) | Asserted a bug, rightly replaced | The immediate end of an attempt was Z9's second case. Both fail if it ends at once, or if no attempt continues. The first also fails if it ends 1 ns late. | None needed. |
| `TestSurveyNamesExactlyTheCutOffStations` (1ea43dd, cb08a1e, db8bb74) | As strict | The exceptions are gone, and the file equals that of f9d45ab. The short form fails without the fix of N26. | None needed. |
| The MQTT proxy relays whole packets (631e980) | As strict | It removes a fault of the harness, and changes no limit. | None needed. |
| `TestConnectionLossDuringMarkerRequestsRepeatsNoOtherSetpoint` (631e980) | **Weaker** | Its second pattern became `quorumcast-bridge/`. That now intercepts the `preparing` message of 504713c, not the subscription. The test passes if one lost request counts as a refusal, which is Z4. A pattern for the subscription alone passes 3 of 3 runs, and fails two such mutants. | The second pattern matches only the subscription again (2c42bfd). |
| `TestMostSlowPeersGetRotationAndSealWithoutRetransmission` (N24) | As strict; no promise is broken | It is unchanged, and no document promises its 75%. 7 of 24 seeds miss that figure, but on all 24 the last peer has the rotation and its seal within 17.8 s. It needs no known issue. | None needed. |
| Both checkers' ordering rules (4305cea) | As strict, and mostly stricter | They add other disks and overtaken commands. The one new excuse in the promise check is an unsealed order, which is held. The lab fails if a late setpoint is handed out, and both fail if unread orders go by the log. | The lab's rule was relaxed after this review, and then [tightened again](ordering-checks.md). |
| `TestSlowLinkSchedulesAreSafeAndDelayNoSmallOrder` (b6d3907) | **Weaker**, by the known issue K14 only | It now allows a reported skip after a crash in that command's handout, and seed 20 has one. Its table rejects four similar cases. This is an expected failure of an open bug, not an equally strict test, and can stay as that. To restore it, replace `!result.IsSafe && !hasOnlyCrashSkips` with `!result.IsSafe`; seed 20 then fails. | It stays, marked as K14. `TestCommandRunsAfterACrashInItsHandoutAndALaterOrder` shows the case in every run, as an expected failure. |
| Tests of recovered setpoints (25a6d4f) | Asserted a bug, rightly replaced | The release after 90 s was B23. None was dropped: they moved to `recovered_test.go` and `peer/later_command_test.go`, and U23 is now asserted. At least three fail without the hold. | None needed. |
| `TestInvariantsHoldUnderRandomChangesOfGroups` and the actuator model (329618f) | As strict, and stricter | It predicts each handout on four times the seeds, and fails without `precedesCommandOfView`. Its closing `Open` saves the position, which can hide bugs such as G49; it passes without that call, so delete it. | The `Open` is deleted, and so is the orderly stop of each step. |
| `TestWritesAreSortedOnlyWithinASubjectThatHasACommand` (79c4033) | Asserted a bug, rightly replaced | It expected a later command before the earlier `siren` that had arrived first. It is still exact, and fails on the earlier code. | None needed. |
| `mayBeReversed` in the promise check (a37bdd0) | **Weaker** | It accepts `order_reversed` for any command that may precede the disk, even one that is not in its log. B48 needs only those in the log. That restriction passes the checker's tables and the timeline of sequences. | The command must be in the log. |
| `TestSkippedLateArrivalsCostAboutLinearTime` (585df0e) | As strict | The sizes and the factor are the same, and a quadratic mutant fails it. It now runs only on Linux. | None needed. |
| `joinGroup` of the actuator model (6c88150) | Stricter than before, but **it hides an open bug** | It now fails without the fix of G49. Its `ReleaseReservations` avoids a case that breaks P73, and seed 256 fails without it. | The bug is fixed as [Q51](bugs/Q51-reserved-setpoint-repeats-successor.md), and the orderly stop is gone. |
| b8860d0, a01a031 | As strict | Neither changes an existing test. Three tests fail without the remaining fix of G49. | None needed. |
| Tests of Y32, Y33 and Y34 (db8bb74) | As strict | Expected failures became assertions. The earlier tests of Y32 and Y33 pass as assertions too. | None needed. |
| The test of Y35, now `TestBurstsCrossASlowGatewayInBothDirections` (db8bb74) | **Weaker** | It counts from the gateway, so the way to the gateway may take 5 minutes. The earlier test counted from the last publication, and passes as an assertion. At a6c017e the new one hid inbound orders at 34.9 s on NB-IoT and 33.6 s on UHF. At cae7888 the worst is 28.6 s, so counting from the publication passes. | It counts from the publication again (253c567). |
| Tests of N23 (db8bb74) | As strict | The expected failure is now deterministic. The new assertion omits seeds with a late relay, at most a quarter; it omits 1 of 16, which is N23. | The test no longer discards the result of those seeds (d4d9c33). |
| `upstream_leaf_test.go` at cae7888 (003e235, 14a37cb) | **Weaker**; only the earlier form was run | `TestSiteWithoutPacketLossSubscribesToItsSlowGateway` lost the stations' downlink limit, and only one station must now meet its timeout. Its earlier form fails at 25 kbit/s, seed 2, on the 3 s limit, which is no promise. The abandoned order is required at one relay instead of all, and the bytes of Y34 are summed over seeds. Both of those pass in their earlier form, so restore those assertions. | Every relay and station is required again, the bytes are bounded for each seed, and a second test has the downlink limit, with a timeout that allows for the gateway's delay twice (253c567). |

## Promises

| Promise | Promised less now? | Cover | Action |
|---|---|---|---|
| P25 | Yes. A peer that cannot save a rotation uses and announces it, and goes back after a restart. | Listed as J5. Without it, a full disk would cut off the stations behind that peer (S8). | None needed. |
| P71 | No. "Only the current order" stands. | That this order may be withheld belongs to P72. | None needed. |
| P72 | Yes. A current setpoint is skipped if a later command has run or may have. | If it has run, the rule is needed for `reverted`; U12, Q23 and Q31 list cases. **No row** covers a command that never ran at the station. | [Q52](bugs/Q52-setpoint-is-skipped-for-unrun-command.md) has a row, a proof and an expected failure. |
| P73 | Yes. An acknowledged setpoint returns, from `attempt` 2, after a pin, a change of groups or filters, or a lost or restored disk. | The rule is needed, or the actuator would not end at the current order (P72). K17 and B36 cover MQTT. **No row**, and none of these exceptions, covers a repetition after a crash and a change of groups. | That case is fixed as [Q51](bugs/Q51-reserved-setpoint-repeats-successor.md). |
| P83 | Yes. At most four retries run at once, and none follows a later order of its subject. | The first is C12. The second is needed for `reverted`, and the order stays `failed`. | None needed. |
| P115 | Yes. A leaf also forwards for a relay that may have no other path. The manual's run has 20 of 1,440 leaves at up to 29 kB, against none above 1.6 kB. | The rule is needed, or coverage would be wrong (Y2). Needless forwarding is N23. | None needed. |

The reviewer also missed a row for B48's false `order_reversed`, which is now [Q53](bugs/Q53-unrun-command-is-reported-as-reversed.md). Q51, Q52 and Q53 were then reproduced on real processes; Q52 and Q53 pass without their triggers.

## Second review

Another independent reviewer (a model), who wrote none of the changes, compared these tests at 631e980 and ff4ce500. Mutants were applied with `go test -overlay`.
The daemon's tests and the MQTT test use real sockets; all other figures are simulated. Where a bug's own file describes an earlier form of a test, this section is the current one.

| Test and change | Verdict | Evidence | Action |
|---|---|---|---|
| `TestConnectedSlowPeersMissNoDeadline` (cca41338, b0b4342c) | **Weaker** | It excused one late large order on any seed, and passed either way. At ff4ce500 the strict form fails on seed 4 alone, where 4 KiB reach a UHF peer 2.2 s late. Later changes of the protocol make it pass again; none of them was shown to fix K50. | It equals its form of 631e980, and all six seeds pass. |
| `TestIdleNarrowbandPeersStayWithinTheirBudget` (fc91bfe0) | **Weaker**, without need | It allowed 40.8 MB, although its seed meets 40 MB. | The limit is 40 MB again. N25 stays with the other seeds, of which 2 and 3 use 40.3 and 40.2 MB at ff4ce500. |
| `TestSlowLinkSchedulesAreSafeAndDelayNoSmallOrder` (b6d39077, b0b4342c) | **Weaker**, now without need | It excused two skips of K14, and none of its 36 seeds has one any more. At ff4ce500, seeds 1, 6 and 33 have late orders, which K50 covered at 631e980 too; none had any then. | It equals its form of 631e980, so every skip fails it. K14 keeps its own expected failures. |
| `TestShortSurveysDoNotStopARunningOne` (a3afc135) | **Weaker** on its own seed | With loss, its limit rose from 30 to 55 s. Seed 1 still meets 30 s, and the expected failure of Y52, which stops at seed 5, would not have noticed otherwise. | The earlier test is back. The 20 seeds stay as `...OnOtherSeeds`. |
| `TestWitnessConfirmsHeadsAgainOnceItsOwnWitnessHasReturned` (9d455285) | **Its workload changed**; the earlier one was rightly replaced, but then untested | Its witness now lists itself. Otherwise the station waits 10.1 s, against the limit of 8 s. That witness has not heard the other for over 30 s, so its confirmation would be M24; the wait is the documented one, and a cost of that fix. The test still fails if a witness stops consulting after its timeout. | `TestUnlistedWitnessConfirmsHeadsAgain...` has the earlier setup. It keeps 8 s while the other witness is up, which fails without the renewal on request, and allows 11 s while it is down. |
| `hasOvertaken` (c975ab51) | Stricter than before, and than 631e980, which had no such rule | Its table fails without either condition of `wasHeld`. The hold is the product's own statement, and an order that may precede the disk, or is of another generation, is still excused without one. | None needed. |
| `TestLostPubackKeepsResultOfSubscriberAndRetainedOrder` (2c42bfd7, c5c3e577) | Rightly an expected failure, of a **regression** | The workload is the same. The repetition that 631e980 forbade is T49, and showed in 5 of 5 runs. Any other message still fails it. It now compares IDs and attempts, but no topics. | None; the bug is T49. |
| `TestPrunedSetpointIsNotSkippedDuringAnOutage` (ce8c27b1) | As strict, but **its new condition shows nothing** | Its limits are unchanged. Its witness is down, so the station is never `synchronized`: the test passes if `isSynchronized` ignores awaited orders. | `TestStationIsNotSynchronizedWhileItsConsumerAwaitsAPrunedSetpoint` fails for that mutant. |
| `shareLinger` of the lab's cluster tests, 20 to 40 s (aebf2e66) | Was wrong, rightly replaced; judged by reading | It only sets when the run ends. The old value equaled the longest documented wait for witnesses, so a run could end with deliveries due but not late. The deadlines and faults are the same, and a late or pending delivery still fails the run. | None needed. |

| Fix or case | Test | Without the fix |
|---|---|---|
| L4, `possibly_expired` | `TestPublishCallsNoCommandExpiredThatTheClocksCallValid` | Fails. |
| L4, the warning of `publish` | It had none; now `TestPublishWarnsOfAPossiblyExpiredOrder`, against a stub peer | Fails, as the only test of its package. |
| K11, `expiry_unknown` with `--raw` | `TestRawMessageStatesUnknownExpiry` | Fails. |
| L41, the answer to the packet that ends an outage | New: `TestResumedWitnessConfirmsNoHeadInItsFirstHandshake` | Without `wasInOutage` in `isHeadConfirmed`, the station delivers the forged order. |
| F48, the condition on targets | New: `TestUnavailableCommandOfUnknownSubjectWithholdsNoSetpointOfAJoinedGroup` | Fails without `isUnlisted`; the two earlier tests pass. |
| H22, the station's clock is corrected in an outage | New: `TestCorrectionOfTheOwnClockInAnOutageEndsAFalseExpiry`, an expected failure | The bug is open. It does not show without the fix of A46, which therefore causes it. |

**Wrong guess.** The first form of L41's test passed without the fix. A packet from before the suspension was still in flight, and the test fails only once that has been dropped.

### The fix of E75 failed the test of unlisted witnesses

Since 755ed9b6, witnesses that omit themselves from `bootstrap` wait for each other's confirmation without end. Ten minutes after they have restarted together, a starting station waits (simulated):

| Witnesses | Before 755ed9b6 | With it | With it, if each lists itself |
|---|---|---|---|
| Two, both up | 0.1 s | 10.1 s | 0.1 s |
| Three, one down | 0.3 s | 10.1 s | 0.1 s |

That row of the test keeps its setup and its 8 s, and passes since [the second fix](bugs/E75-only-witness-ends-the-wait.md). A further row, in which one witness lists itself, covers the renewal on request.

## Third review

A developer (a model), who wrote none of these changes, compared them with ff4ce500. Mutants were applied with `go test -overlay`.

| Test and change | Verdict | Evidence | Action |
|---|---|---|---|
| `TestBlockedAttemptsDoNotCountTowardMaxAttempts/restart` (a3670a63) | Stricter | The expected failure became an assertion of the same count. The long retry delay only keeps the signal out of a second attempt, and the daemon now restarts too. On real processes it fails if the bridge ignores `blocked_count`, and if the peer does not save it. | None needed. |
| `TestStationWithoutAClockLearnsOfACorrectionAfterTheArrivalOfAnOrder` (d2480b8f) | Stricter | The setup and times are the same. The expiry is required after one minute; the dropped check allowed five. It fails without `refreshAtNextExpiry`. | None needed. |
| `upgradeWithGroups` sets `Version = 2` (b877b399) | As strict | That is the version which the earlier releases wrote. Five tests fail without `markUncertainCommands`, and two without `markUnassessedCommands`. | None needed. |
| `newDeviceWithUnrecordedRecovery` sets `Version = 2` (b877b399) | The fixture is right, but **one test became weaker** | The new assessment also covers the reported command, so the tests of the upgrade passed without `markReportedCommands`. | `TestLeavingAGroupUndoesNoCommandReportedBeforeTheUpgrade` has a second case, in which only the report remains. It fails for that mutant. |

## Review of the tests of pruned orders

A developer (a model), who wrote none of 2ff9477c, d2ea0a0f and d9b4454d, applied mutants with `go test -overlay`.

| Test and change | Verdict | Evidence | Action |
|---|---|---|---|
| `TestNewestOrdersArriveFirstWhenPacketsAreHandledLate` sends `KindRepublished + 1` (d2ea0a0f) | As strict | The former value is now `KindRepublished`. No handler has the new one, and the size, seeds and limit are the same. | None needed. |
| The tests of the hold in `reconcile` | They test the fix | Three fail without the hold. `TestHoldForABacklogEndsEarly` also fails without the timeout, the cancellation by a new order, or the 10 s after a report of no source. | None needed. |
| `TestRepublishedOrderReachesAStationWhosePollsHavePaused` (G73) | **It tested only the fetch** | It passed without the announcement and without the end of the pause, since a digest revealed the order. | It drops the gateway's digests and answers, and fails for both mutants. |
| `TestFalseRepublicationsCauseOnlyAFewFetches` (G73) | It tests the fix | It fails without the fetch. It passes without the limit in `HandleRepublication`, which `ListPrunedRequests` repeats. | None needed. |
| `TestCommandWaitsForAnEarlierOneThatACappedGatewayHasPruned` (d9b4454d) | **Weaker** | It no longer asserts the sequence, and no other test did. | `TestCommandsThatAGatewayHasPrunedAreReleasedInSequence` runs in virtual time, and fails without the hold or its use in `AssessOrder`. `TestCommandThatArrivesDuringABacklogHoldPrecedesTheHeldOne` covers the consumer. |
| The README's row of U12 | **Incomplete** | It named none of the cases in which the hold is absent or ends. | It names them. |

## Two tests that failed by chance

| Test | Cause | Change |
|---|---|---|
| `startPrunedStation`, the setup of several daemon tests; 1 failure in about 17 runs of the suite under load | A late filler that overtakes the others lands in the first segment, which is then pruned last. Sending the newest filler first gave the same failure. | The setup waits for each filler, and seven setups of the same kind wait for their first four. No assertion or limit changed. |
| The browser tests; 1 failure on two busy cores | Chromium took over 30 s to start. The intended minute was set with an option that chromedp ignores in its pipe mode. | `StartTimeout` sets that minute. |

The daemon's pruning tests were also run 32 at a time on one or two processors of an overloaded machine. Five runs then failed in ways that these changes do not address, and that were not traced:

- In four, a live order of 64 KiB was still missing after 30 s. A reduced test stalled in 1 of 480 runs at 631e980, and in none at ff4ce500 or c6156ccd. This may be K63.
- In one, a new station got an order that its witness had pruned. That test alone passed 120 of 120 runs. A late storage request could have made the witness fetch it again (G73).

## Further replaced tests

Independent readers (models) judged these by reading.

| Change | Verdict |
|---|---|
| The pruning setups and the browser's start timeout above; the MQTT tests of a2091d9f, f4d313f6 and 8b16887a | As strict. |
| `TestMQTTBridgeLosesNothingWhileBrokerOrDaemonIsDown` waits for the disconnection (d0320fb5) | The same assertions, but it no longer sends into a connection whose end is unnoticed. The manual lets that fail. |
| A copy of the finder's script of T10, which signs the revocation after the rotation, since `sign` now refuses the other sequence | As strict. It fails at f9d45ab, and passes now. |
| `TestHoldEndsWhenTheDiskIsFull`, removed with its rule (H72) | Justified, but **weaker**: its replacement asserts neither that a hold existed nor that the consumer proceeds. Without the fix, it failed 6 of 6 runs at a held order. |
