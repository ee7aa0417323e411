# Reproductions that expect a replaced rule

## Problem

Independent testers wrote 178 scripts that reproduce the bugs of earlier releases on real processes. Their IDs are those of the `bug-*` entries here.
Some expect a result that [the cursor rules](../docs/decision.md) change, or need a step that is now refused. A failed setup shows nothing, so each needs a replacement that is as strict.

## Method

A tester (a model) who had written none of the new rules ran every script, and traced each failure. Each script below was then run again with the smallest change that keeps its fault in reach, and passed.
The adapted S2, S5, S15, C6, O7 and T10 still find their bugs in f9d45ab; the others were not run there.
The tests are in package `peer` unless another is named.

| ID | What it expected | The new rule, and the adapted run | Test |
|---|---|---|---|
| H2 `--early-draft` | A command that was drafted before the first start runs | It precedes the fence, and is reported. The script's two wrong-clock variants pass unchanged | `TestCommandFromBeforeTheFenceIsReportedAndNeverRuns`, `TestCommandThatIsDraftedJustAfterAWipeIsNew` |
| H3 | No repetition after a wipe, although both witnesses return with the clocks of their shutdown | They outvote the station's clock, and **the command repeats**: the last case that no design can prevent. With one slow witness it does not | `TestWitnessesThatReturnWithSlowClocksRepeatACommandOnlyIfAllAgree` |
| O13 | A command runs that was issued between a restore and a restart without a link | The first start that knows the time dates the fence, so the command is reported. With `clock.trusted` it runs | `TestRebootDuringAFenceKeepsItsDate`, `TestCommandFromBeforeTheFenceIsReportedAndNeverRuns` |
| O15 | After `recovery close`, a command runs that was drafted before the restore | It is reported. One that is drafted after the restore runs | `TestClosureWithoutWitnessesFencesOnlyTheCommandsThatWereDraftedBeforeTheWipe` |
| V11 | A new name gets an earlier command, after any number of deletions | Every name after the first is fenced, and reports it. The next command runs | `actuator`: `TestAnyNumberOfDeletedNamesFencesOnlyEarlierCommandsAndLeavesNoState` |
| C4 | Commands of different subjects keep their sequence | Only those of one subject do | `actuator`: `TestCommandsBehindARunningSetpointKeepTheirSequenceAndDelayNoOtherSubject` |
| S2 | Setup: a backdated command runs | It precedes the first fence. After the wipe, neither it nor the old setpoint runs | `TestWipedStationRunsNoOldOrderOfAStaleNeighbor` |
| C6 `--slow` | Setup: the same | A backdated setpoint expires at the broker in time, despite the slow clock | `mqtt`: `TestMessageExpiryIgnoresWrongDeviceClock` |
| O7 | Setup: the same, for 100 commands | With current commands of 100 subjects, the one that never ran stays listed | `actuator`: `TestEveryFencedSubjectStaysReportedUntilItIsDismissed` |
| S5 | Setup: a new station synchronizes with a capped gateway as its only witness | A capped witness supplies no heads. With the cap set later, the predecessor of a pruned order does not run | `TestStationDoesNotActOnOrderWhoseSuccessorItsNeighborCannotRead` |
| S15 | Setup: the same, with two capped witnesses | With the caps set later, `publish` does not confirm the pruned order, and the station gets it | `TestPrunedOrderThatIsPublishedAgainSpreadsAndIsConfirmedOnlyByWholeCopies` |
| S11 | A recovery ends although one of two witnesses is capped | Both ends report `witness_capped`. Without the cap, the fence closes and the pruned setpoint runs | `TestCappedWitnessAnswersNoRegistrationAndBothEndsReportIt` |
| A105 | Setup: as S5 | The same report. Without the cap, the station catches up after each of five absences | The same, `TestOrdersThatACappedGatewayHasDroppedComeFromTheWitness`, `TestThirdCatchUpInAnHourFitsTheQuota` |
| A106 | Setup: three capped witnesses synchronize | The same report, and `recovery close` ends the wait. Without the caps, the gateway recovers | `TestOperatorClosesTheFenceOfAGatewayWhoseWitnessesAreAllCapped` |
| S21 | Setup: a setpoint that has left the window never arrives | It is a head, and arrives | `TestOnlyAnInterruptedCatchUpLeavesARetentionGapWhichTheHeadsEnd` |
| V5 | Setup: the header of an unsealed order is overdue | It supersedes nothing, so the sealed order runs and `current` succeeds. A valid header stays reported at any age | `TestUnsealedHeaderIsNotOverdueAndDelaysNoNewOrder`, `TestOverdueHeaderStaysReportedAfterItHasLeftTheWindow` |
| V6 | Setup: a consumer has a state file | A hung sync of the journal is reported after 30 s | `daemon`: `TestHungWriteOfTheJournalShowsInStatus` |
| V9 | Setup: a full disk refuses a new consumer | The journal has reserved space. No problem outlasts the full disk | `daemon`: `TestFailedWriteThatNobodyRepeatsIsReportedOnlyUntilTheDiskWorks` |
| V10 | Setup: a full disk blocks the handout of a stored command | That command runs. One that does not fit raises the disk alarm | `TestDiskFailureOfTheDriverShowsInTheReceipt`; `store`: `TestJournalTakesAnyNumberOfBatchesOnAFullDisk` |
| V12 | Setup: a key outside the roster is revoked | That needs `--allow-unknown-targets`. Both revocations then reach both partitions | `chain`: `TestRevocationsOfTwoPartitionsMergeAtTheAmendmentLimit` |
| T10 | Setup: a key signs a rotation that omits a revocation which it has signed | `sign` refuses that, as at 4abc533. With the rotation signed first, `publish` refuses it | `chain`: `TestRotationMustCarryOverEveryRevocation`; `cli`: `revocation_during_ceremony.txtar` |
| W2, both scripts | Setup: the witnesses' certificates are in the store | They are beside it, and outlast a wipe. Another device at a witness's address closes no fence and confirms no order | `TestAnotherDeviceAtTheAddressOfAWitnessClosesNoFence`, `TestAnotherDeviceAtTheAddressOfAWitnessConfirmsNothing`; `daemon`: `TestWipedStationRefusesAnotherDeviceAtTheAddressOfItsWitness` |
| X102 | Setup: a key without a signing record signs a rotation, since the script's binary occupies the record's directory | `sign` refuses that. With the binary elsewhere, `rotation erase` fails while the agent keeps the key | `keyfile`: `TestRemovalFailsIfTheAgentKeepsTheKey` |

## What the check found

- **H3 was a loss,** until [witnesses stated unverified clocks](starts.md). 4abc533 passed it. The station cannot tell it from a fast clock of its own and a command that followed the wipe, so witnesses need a clock that survives an outage.
- **An observer had the fault of H8 again.** An order that was running in a backup blocked its subject for good. No script uses an observer; the uncovered lines of the package led to it.
  A fence now ends the running attempts (`TestOrderThatWasRunningInABackupBlocksNoSubjectOfAnObserver`).
- **The test of released data directories had lost checks that still hold:** the retention gap, the observer's unread count, and a command after an upgrade during a recovery. They are back, with every handout of both consumers.

## After the one check of a handout

Two scripts place their fault by requests that have changed. A developer (a model) who had not written that change compared them with the tests.

| ID | What it expected | The adapted run | Test |
|---|---|---|---|
| B1315 | Setup: the daemon stops between the two requests of a check. There is now one, and only a second could satisfy the script | The daemon stops at `/handout` | `process`: `TestCommandThatIsCancelledAfterItsHandoutDoesNotRun`, `TestCommandThatExpiresAfterItsHandoutDoesNotRun` |
| B1601 | The link fails after the first read, and so loses the write. On a new connection the bridge now reads twice, so it sends no write. The script passed in one run and failed its setup in another, and shows nothing either way | The link fails after the second read | `modbus`: `TestUnansweredWriteEndsWithAReset`, `TestKernelAbandonsTheWriteOfAKilledOrPausedBridge` |

- **The test of B1315 was weaker than its script.** It had no expiry, which is the script's default. It also ended with a setpoint, which superseded the command by itself. It now has both cases for all five consumers, and ends with a command.
- **The tests of B1601 check the mechanism, not the outage:** the reset, and the two socket options that make the kernel discard the write. They drop no packets, which needs a network namespace.
  The second read stays, since it finds the servers that close after each reply ([B1607](bugs/B1607-server-closes-after-reply.md)).

## After the check of a rotation's source

S8 drafts a rotation at a peer that is no witness, which `rotation create` now [refuses](bugs/B2202-rotation-omits-old-heads.md). With the draft at a witness and no other change, the script passes.
