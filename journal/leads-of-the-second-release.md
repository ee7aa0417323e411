# Leads of the second release

Independent testers (models) of f9d45ab left these suspicions, for which they had no time. Each has its verdict here.

Where a row names a test, the lead was matched to that test and its journal entry by reading; the lead's own case was not run again. Rows that were run say how.
The testers' lists of untried areas, such as other brokers and 32-bit builds, are not leads and are omitted.

## Consumers and bridges

| Lead | Verdict |
|---|---|
| Commands of one subject run in any sequence after a catch-up | Fixed if they have arrived: `TestOrdersOfSubjectAreHandedOutByIssueTime`. A later arrival is the known issue U12. |
| `log --follow` does not print a repaired entry again | Breaks no promise: a cursor repeats nothing. On real processes, the line says `[payload damaged]`. |
| The first `current` that meets damage succeeds | Fixed (C18): `TestCurrentFailsForDamageThatItIsTheFirstToRead` |
| A second process makes a successful command fail | Fixed (F12): `TestCommandThatReplacedProcessCompletesIsApplied` |
| `disk_write_failed` outlasts its fault | Fixed (V9): `TestFailedWriteThatNobodyRepeatsIsReportedOnlyUntilTheDiskWorks` |
| Two handlers ended together after SIGTERM | Not examined. A stop no longer fails an unstarted command (C16). |
| `DEVICE:` targets and encoded U+00A0 are undocumented | Breaks no promise. The manual now has both. |
| The API accepts a stray brace | Fixed (F10): `TestConsumerRequestsNeitherIgnoreFieldsNorDropFilters` |
| Status 431 is not JSON; a repeated `DELETE` gets 404 | Both seen on real processes. The first is [C19](bugs/C19-http-refusals-are-plain-text.md). The second changes nothing, and is documented. |
| A wipe or restore lowers a consumer's epoch | Fixed (C7): `TestEpochIsNotReusedAfterDeletionRestoreOrWipe` |
| A child in another process group survives `--timeout` | Fixed (C14): `TestDescendantOfHandlerEndsBeforeNextOrderOfItsSubject`. K16 remains. |
| After a pin, the current order is not handed out again | Fixed (O3): `TestOrderThatWasSkippedForUnreadSuccessorIsHandedOutAfterPin` and its neighbors |
| Mosquitto acknowledges and drops a message | Known issue K17 |
| `consumer dismiss` refuses an evicted failure | Fixed (C5): `TestCommandStaysUnresolvedAfterItsReasonIsDiscarded` |
| `consumer delete` covers commands that it never got | Fixed (V11): `TestDeletedNameGetsCommandThatWasHeldAtItsDeletion` |
| A command overtakes one whose hold has just ended | Fixed (C4): `TestCommandDoesNotOvertakeOneWhoseHoldEndedBeforeRescan` |

## Control room

| Lead | Verdict |
|---|---|
| `merge --split` keeps an earlier batch | Fixed (G10): script `merge_split` |
| Formula errors of other languages become payloads | Fixed (R6): `TestSheetThatWouldLoseTextIsRefused` |
| A second header or a Markdown rule becomes an order | Fixed (R6): `TestDecorationDoesNotBecomeOrders` |
| A header of two rows loses its first | Fixed (R6): `TestSheetThatWouldLoseTextIsRefused` |
| Other surveys stop a running one | Fixed (R7): `TestEveryOperatorCanRunItsLimitOfSurveys` |
| R8 in a district that is cut off | Fixed (R8): `TestSurveyResumesAfterAnOutage` |
| R2 with `--start-at-end` or a recovered command | Fixed by R2's rule, by reading: `TestResultOfOneConsumerHidesNoSkipOfAnother` |

## Recorded histories

| Lead | Verdict |
|---|---|
| `publish --json` prints `superseded` for an unconfirmed order | Fixed (R9): a failed wait gives `local`, by reading |
| `publish` waits for an unsealed order on a slow link | Reproduced and fixed: H23 |
| `healthy` without `synchronized` | Reproduced and fixed: H24 |
| `synchronized` with `missing_count` or `log_damaged` | Breaks no promise. On real processes it was true beside `log_damaged` in some polls: the order had been delivered, and the peer was not `healthy`. By reading, `missing_count` can hold one neighbor's unproven claims. |
| A witness with a frozen disk relays a superseded order | Not reproduced: 12 simulations with failing writes, half across a rotation, and one real run with hanging syncs. The station ran only the successor. |
| Time requests back off for an hour | Fixed (S3): `TestOrderThatExpiredDuringSiteOutageIsSkipped` |
| A receipt omits the alarm of a hung write | Fixed (S23): `TestDiskFailureOfTheDriverShowsInTheReceipt` |
| A pending header leaves the window unreported | Fixed (V5): `TestUnsealedHeaderIsOverdueUntilANewOrderReplacesIt` |
| Clock steps in a running daemon | Ruled out on real processes: 8 steps, from −20,000 to +400 days, at a station and a witness. Each valid order ran, and no expired one. |

## Known bugs

| Lead | Verdict |
|---|---|
| Relays split a slow publisher's uplink | Known issue K51 |
| Checkpoint queries back off for 10 to 30 minutes (K22) | Ruled out in 72 simulations: outages of 35 and 100 minutes, one-way cuts, restarted and wiped witnesses. A metered station was `synchronized` within 31 s. See also H25 and A7. |
| Witnesses change their address while they recover (K22) | Ruled out in 8 simulations in which they came back: `synchronized` within 4 s. With one of three wiped witnesses gone for good, 1 of 8 stalled. That is the known issue H26. |
| A stranger at a witness's address decides expiry | Fixed (W2) by the one rule for all contacts, by reading. L7 remains. |
| A command that is valid on both branches is skipped | Fixed (K27): `TestPinAbandonsNoOrderThatBothBranchesAuthorize` |
| A forged header suppresses the genuine order | Known issue K38 |
| A third wipe exhausts the quotas | Known issue K64 |

## Operations

| Lead | Verdict |
|---|---|
| `--start-at-end` passes over setpoints after a wipe | Fixed for 24 hours: `TestStartAtEndIgnoresNoCurrentOrderAfterLostDisk`. C15 remains. |
| A restore on a replacement keeps `applied` results | Seen on real processes. The peer cannot know whether its equipment was replaced too. The manual now adds `consumer delete`, after which the setpoint came as attempt 2, and no command. |
| An upgrade makes a setpoint current without handing it out | Fixed by O3's rule, by reading. Z5 remains. |
| A spare is first started with wrong groups | Fixed (O2): `TestChangeOfGroupsAfterARecoveryRepeatsNoCommand` |
| A spare keeps the store of another identity | Fixed (G2): `TestInstallingAnotherIdentityStartsARecovery`. U4 remains. |
| A partial answer hides a witness's spare | Fixed (K30): `TestSpareReplacesTheUnfinishedAnswerOfAWitness` |
| Excluded addresses count in the quorum | Fixed (X2): `TestPinsLimitTheQuorumOfWitnessesWithSeveralAddresses` |
| A second `recovery close` lowers the quorum | Fixed (O15): `TestRepeatedCloseKeepsWaitingForTheBacklog` |
| A retirement before the swap cuts a device off | Fixed (G7): script `retirement_spare` |
| After a wrong request, the right key is refused | Fixed: script `device_restored_key` |
| `doctor` passes a disk that takes no write | Fixed (O19): `TestDoctorFailsOnAFileSystemThatTakesNoWrite` |
| A crashing consumer never becomes dead | Fixed (F6): `TestConsumerThatIsOnlyOpenedBecomesDead` |
| No problem covers a skipped setpoint | Fixed (F15): `TestSkippedSetpointIsProblemWhileItIsCurrent` |
| `postinst` fails, or leaves the unit disabled | Fixed (O18): `TestPostinstCreatesTheAccountAndNamesADisabledUnit` |
| O6 in larger fleets | Fixed (O6): `TestPeerWithOnlyOutdatedDescriptorsKeepsANeighbor`. No larger fleet was run. |

## Design review

| Lead | Verdict |
|---|---|
| `TakeNext` ignores a failed save | Fixed: `TestFailedSaveOfSkipIsRepeated` |
| `recovery close` answers before its write | Fixed (O15): `TestRecoveryCloseReportsAFailedWrite` |
| A read error of `snapshot` or `successors` counts as absence | Fixed for `successors`: `TestLossOfTheSavedSuccessorsStartsOneEpoch`. On real processes, zeroing both copies of `snapshot` made the station skip and report a command from its downtime, and repeat none. That is the known issue K5. |
| An order from a neighbor gets no job when it is published | Fixed: `TestUnconfirmedRepublicationSurvivesARestart` |
| The jobs of V7 keep their segments and cost time | Not run. By reading, the cap keeps only `ListUnconfirmed`, from which V7 removed them. |
| `synchronized` after a visit to a witness with pruned orders | Reproduced and fixed: H21 |
| The ninth change of branch evicts a list | Fixed, by reading: the limit is gone. No test has nine branches. |
| `requestAmendments` ignores a refused `Send` | Fixed, by reading: it retries. No test refuses that message. |
| A failed setpoint is not retried once it is pruned | Ruled out on real processes: the cap pruned 128 later orders and kept this one, whose attempt 10 had its payload. |

## Storage

| Lead | Verdict |
|---|---|
| `synchronized` while a capped witness offers pruned orders | Fixed (V23): `TestPrunedOrdersBeyondThoseListedStayUnavailable`. See also H21. |
| A checkpoint names an order outside the window | Reproduced and fixed: H25 |
| Pruned headers fill the cap | Fixed (V3): `TestMetadataAboveTheDiskCapLeavesRoomForNewOrders` |
| A transient EIO at the start truncates the log | Fixed (S19): `TestReadErrorAtTheStartTruncatesNoDataFile`, `TestSegmentThatIsUnreadableAtOneStartShowsNoOrderTwice` |
| Damage moves the window back | Fixed: `TestDamageToTheNewestOrderDoesNotMoveTheWindowBack` |
| The unit hides the boot ID | Fixed (O13): `TestUnitLeavesTheBootIDReadable` |
| Both copies of a state share a block | Fixed: `TestStateSurvivesTheLossOfAnyOneBlock` |
| A failed write of a consumer's state stays reported | Fixed (V9), as above |
| A witness reboots with the clock of its shutdown | Fixed (H3): `TestWallClockOfARestartedWitnessNeedsAgreement` |
| Two clocks are wrong alike at a start | Reproduced and fixed: H22 |
| A saved header leaves the window unreported | Fixed (V5), as above |

## Transport

| Lead | Verdict |
|---|---|
| One body took 43 s after MTU changes | Not examined. Its tester could not repeat it in seven runs. |
| A complete peer stayed unsynchronized | See K22 above |
| A delay wraps to a new minimum | Fixed: `TestPacketThatWasDelayedForMostOfAMinuteLeavesNoFalseQueue` |
| A tick renews a proof after a header was dropped | Fixed (S10): `TestPeerThatGetsNoBodyOfAWitnessedOrderIsNeverSynchronized` |
| A header without a body pauses listings | Ruled out in 12 simulations with 1 or 8 such headers: a new neighbor's three old orders arrived within 3 s. |
| Former neighbors are retried every 30 minutes | Ruled out in 20 simulations of five fleets, split for 35 or 120 minutes, one without live bootstrap peers. All had both sides' orders within 10 s. |
| LAN searches back off to 5 minutes | Fixed (N3): `TestGroupsOfASplitLANMergeWithinADeadline`. By reading, a peer that is cut off searches every 8 s however long that lasts. |
| LAN links are paced at the access link's rates | Fixed (N10) only while the LAN is the only path. Beside a slow uplink it is the known issue H27. |
| Key epochs over long one-way cuts | Ruled out in the simulations of K22: after one-way cuts of 35 and 100 minutes, a new order arrived within 14 s. |

## Trust

| Lead | Verdict |
|---|---|
| A rotation drops confirmed adoptions | Fixed (E5): `TestRotationMustCarryOverTheAdoptionOfAnOrderThatThePeerLacks` |
| `publish revocation rotation` exits with 1 | Fixed (R9): `TestAmendmentsArePublishedBeforeAndRepeatedAfterARotation` |
| Repeating a supplement after a later rotation fails | Fixed (R9), by the same test |
| `rotation create` seals an abandoned branch | Fixed (T20), by reading |
| `inspect --full` omits generation 1 | Fixed: script `audit_retired_key` |
| T1 for the pages of revoked devices | Fixed by T1's rule, which covers every set, by reading |
| An excluded certificate reads orders until its page arrives | Fixed (M5): `TestOnlinePeerGivesAnExcludedCertificateNoOrder` |
| A revoked witness's clock counts | Fixed (T2): `TestClocksOfRevokedWitnessesExpireNothing` |
| `audit verify` reports the log that sorts last | Fixed: `TestEarliestDeliveryOfAStationIsReported` |
| A copied key avoids the guard against a second rotation | Fixed within one account: script `rotation_copied_key`. T24 remains. |
| `rotation confirm` does not require the pages | Fixed: `TestPeerWithoutThePagesOfTheRotationDoesNotConfirm` |
| An outage that the links survive starts no comparison | Fixed for a suspension: `TestSuspensionThatStopsTheMonotonicClockStartsAComparison`. A tester has shown a short outage as A6. |
| U+2800 counts as visible | Fixed, with a case in the tests of `display.Escape` |

## Operator's tools after the fixes

A later tester (a model) left these at 631e980.

| Lead | Verdict |
|---|---|
| The upgrade does not fetch a setpoint that was skipped as pruned | Reproduced and fixed: [Z41](bugs/Z41-upgrade-keeps-pruned-skip.md) |
| A new station that lacks a setpoint which all peers have pruned is `healthy` | Reproduced and fixed: [Z43](bugs/Z43-healthy-without-pruned-orders.md) |
| Publishing that order again exits with 4 | Seen on real processes, and breaks no promise: the station then ran the order, and no witness had more than a pruned copy. |
| The dashboard has no receipts 20 s after a restore of its peer | In five restores on real processes, it had them after 5 s or showed its wait for the limit of one survey in 30 s. No false count. |
| A spare does not inherit `--witness-fingerprint` | Reproduced. `device enroll` and the manual now say so, as for `--bootstrap`: [Z42](bugs/Z42-pins-hide-refused-spare.md) |
| Pins refuse a revoked witness's spare without a problem | Reproduced and fixed: Z42 |
| Any unavailable order counts against every refetch | Fixed by J32's rule, by reading: `recordAvailabilities` counts each order by itself. |
