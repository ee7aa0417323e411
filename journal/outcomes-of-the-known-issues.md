# What became of the known issues of 4abc533

This covers the 75 entries of that README's first four sections. "Table" means a case of [What no design can prevent](../docs/decision.md#what-no-design-can-prevent).
Where two histories look alike to the station, the outcome names both, and the test checks the safe response. Each open entry keeps its row in the [known issues](../README.md#known-issues) and an expected-failure test, which is the one named if there is no other.

| ID | Outcome | Tests |
|---|---|---|
| S1, I7 | Fixed: no peer adjusts a rank, and a higher version corrects a postdated order | `TestVersionRanksACorrectionAboveAPostdatedOrder`, `TestPublishRefusesAnIssueTimeAheadOfTheKnownTime` |
| K11 | Fixed | `TestOrderThatCanExpireWaitsForTheTimeHoweverLong` |
| K2, U3 | Fixed once a witness has a later token. Otherwise the image equals a station that was off (table) | `TestDiskImageHoldsItsCommandsUntilAMajorityAnswers`, `TestImageOfWorkThatNoWitnessKnowsRepeatsItsCommand` |
| K3 | Fixed for commands. For a setpoint, the lost disk had the higher order or never did (table) | `TestCommandThatNoWitnessHeldIsNotRepeatedAfterAWipe`, `TestSetpointThatNoWitnessSuppliesRunsAgainOnceItArrives` |
| G21 | Fixed: tokens are kept by serial number | `TestSpareThatWasTestedRepeatsNoCommandOfItsPredecessor` |
| E2 | Fixed | `TestCorrectionOfTheClockBetweenTwoBootsRepeatsNoCommand` |
| B23 | After `recovery close`, a missing command is absent or late (table). It is reported when it arrives | `TestCommandThatArrivesAfterAClosedFenceIsReported` |
| G47 | Fixed by [floors](floors-and-alternating-names.md), also for a change of disk and groups at once | `TestFloorOutlastsNamesAndDisks`, `TestNewDiskWithOtherGroupsUndoesNoCommand` |
| H71, H73, E47 | Fixed: witnesses have no cap, and keep all heads | `TestWipedGatewaySuppliesTheOldHeadsOfItsStations`, `TestFenceGetsTheCommandThatANewOneHasDisplaced` |
| U12 | Fixed: nothing below the cursor runs | `TestLateOrderIsReportedAndFollowsNoHigherOne`, `TestOrdersOfAnOutageRunByRank` |
| K12 | A crash before the header's sync equals a lost packet. A neighbor supplies the header again before an order runs | `TestHeaderThatACrashHasLostSupersedesBeforeAnOrderRuns` |
| K14 | The crash came before the action or after it (table). A setpoint repeats, and a command is reported | `TestCrashDuringAnAttemptRepeatsASetpointAndReportsACommand` |
| K16 | Fixed by a reaper, and by the next bridge if both are killed. **Open, and outside the table,** for a survivor that has [reset its mark](remaining-wrong-actions.md), without a cgroup. Another service's work is no part of an attempt | `TestDescendantOfHandlerEndsBeforeNextOrderOfItsSubject`, `TestDetachedProcessEndsWithItsAttemptInADelegatedCgroup` |
| K17 | Fixed: only a subscriber's result counts | `TestOrderThatTheBrokerDropsIsReported`, `TestBrokerThatReturnsToAnEarlierSaveRevertsNothing` |
| B25, B36 | Fixed for a subscriber that follows the manual | `TestReturningSubscriberAppliesNoPredecessorOfAnExpiredOrder`, `TestExampleSubscriberIgnoresARankThatIsNotHigherUnlessTheFenceIsLater` |
| T72, U73 | Gone with shared topics | `TestSecondWriterOfTheSameTopicsIsNamed`, `TestExampleSubscriberAppliesNoMessageOfAnotherStation` |
| V72, V73 | Fixed | `TestRefusedSubjectsBackOffAndDoNotRepeatAPermittedSetpoint`, `TestCommandDoesNotExpireBehindRefusedSubjects` |
| A73, A75, V71 | Fixed: the migration hands out nothing that was passed, and reads no reason | `TestCursorIsTheHighestOrderThatWasHandedOutOrPassed` |
| Q11 | Fixed, also for [names that alternate](floors-and-alternating-names.md). **Open, and outside the table,** as R103, after an overlap without the same `equipment` | `TestConsumerThatIsRenamedAndRenamedBackRepeatsNoCommand`, `TestNamesThatAlternateRunEachCommandOnce`, `TestHandlerThatGetsItsOldNameBackRepeatsNoCommand` |
| U4 | Fixed | `TestEnrollmentOverAStoreThatNamesNoOwnerInheritsNothing` |
| C15 | Fixed | `TestConsumerWithStartAtEndGetsItsSetpointsLongAfterALostDisk` |
| Q8 | Fixed for targets. The end of a typed payload [can equal](bugs/R105-note-takes-end-of-payload.md) a spreadsheet's note, and `sign` shows the payload | `TestIgnoredColumnTakesNoTargetOfTwoWordsWithoutRoster`, `TestSheetThatWouldLoseTextIsRefused` |
| Q23 | Fixed if the drafter knows the version. Otherwise `publish` names the higher order | `TestSetpointFollowsACommandOfAFastDraftingClock` |
| Q31 | Fixed | `TestNewCommandFollowsItsSetpointAfterTheRecoveryWasClosed` |
| Q52, K5 | The lost disk ran the command, or never got it. It is reported as `fenced` | `TestFencedCommandWithholdsItsSetpointUntilThatIsIssuedAnew`, `TestCommandFromBeforeTheFenceIsReportedAndNeverRuns` |
| Z5, Q73, F79, F47 | The old consumer passed the order on purpose, or under other groups or filters. It is reported as `unverified` | `TestCursorIsTheHighestOrderThatWasHandedOutOrPassed` |
| F75 | Fixed | `TestStoppingBridgeDelaysOnlyItsOwnSubjectsAtAnotherConsumer` |
| F45 | The deleted name ran the command, or only passed it. A new name fences and reports | `TestDeletedOrUndecodableConsumerMakesANewNameStartWithAFence` |
| K9 | Fixed: heads never age out | `TestStationGetsItsHeadFromBeforeTheWindow`, `TestHeadsSurviveManyRotationsAtWipedPeers` |
| J11 | Fixed | `TestPrunedSuccessorForARelaysGroupWithholdsNothingFromOtherGroups` |
| L4 | Fixed | `TestIssueTimeExpiresNoOtherOrderAndMovesNoWindow` |
| H22 | Fixed: a tie of clocks waits, and is reported | `TestExpiryFollowsTheKnownTime`, `TestCorrectedClocksEndAFalseExpiry` |
| K1, K4, K8, E7 | Fixed for a command that is drafted after the start. An earlier one is as K5 | `TestCommandThatIsDraftedJustAfterAWipeIsNew`, `TestRebootDuringAFenceKeepsItsDate` |
| K19 | **Open:** two wire versions do not connect | `TestPeerWithTheKeysOfWireVersion1GetsASession` |
| K37 | **Open** (table): silence equals the absence of a rotation | `TestStalePeerThatHearsOnlyRemovedKeysActsOnNothing` |
| L42 | **Open:** an unnoticed outage equals a quiet period. A wait was built, and missed deadlines | `TestStationRefusesRemovedKeysSoonAfterAnUnnoticedOutage` |
| K38 | Fixed: an unsealed order supersedes nothing | `TestHeaderOfRemovedKeysSuppressesNoSealedOrder` |
| T10 | The old keys signed before their removal, or a thief did afterwards. `sign` warns, and peers report it | `TestRevocationThatARotationOmitsIsReportedUntilItIsRenewed` |
| M5 | The missing page lists the neighbor, or excludes it. The link closes when it arrives | `TestLatePageEndsTheOrdersOfAnExcludedCertificate` |
| M2 | The old state does not say which branch revoked a key. `chain pin` and `status` list such keys | `TestPinReportsTheTrueRevocationsThatAStateWithoutGenerationsLoses` |
| T24 | The copied key has signed a rotation, or has not. It signs only on its owner's statement | `TestCopyOfAKeyFileRefusesASecondSuccessor` |
| L7 | Fixed for wipes and for enrollments that name the key. At an unnamed first contact, either device may be the witness, and neither confirms during the conflict | `TestDeviceThatLeftTheAddressOfAWitnessIsReportedAndConfirmsNothing` |
| K39, K42, K44, K45 | **Open,** as before: a hostile witness, an eclipse, and floods of a link | `TestOrderThatAHostileWitnessConfirmsIsOnAnotherDisk`, `TestStationAmongMintedIdentitiesGetsAnOrderWithoutWitnesses`, `TestLyingNeighborCostsNoDeadlineNearThePromisedRate`, `TestPeersJoinFromTheAddressOfAFloodWithManyPorts` |
| N4, K74 | **Open:** a leech equals a neighbor that keeps losing its disk. A metered peer names it | `TestMeteredLeafNamesTheNeighborThatKeepsFetchingItsLog` |
| J5 | Fixed | `TestHeadNamesTheGenerationThatSurvivesARestart` |
| L5 | Most clocks are wrong alike (table). `clock.trusted` admits the order | `TestPublishRefusesAnIssueTimeAheadOfTheKnownTime` |
| M22 | Fixed for heads. For a displaced old order, the exporter's clock was fast or the order is forged, and the audit fails | `TestFastClockOfAnExporterFailsNoOldHead` |
| G48 | Fixed | `TestRestoreKeepsTheResultOfASetpointDespiteOneOfAnotherGroup` |
| Q53 | Fixed | `TestLateCommandBelowAFencedOneReversesNothing` |
| Q84 | Fixed | `TestRestoreMakesNoAppliedSetpointFailed` |
| Q12 | Fixed | `TestSurveyShowsNoResultThatAForwarderStillOwes`, `TestCoverageWithAppliedWaitsForTheResultOfEveryConsumer` |
| T82 | Gone with the markers | `TestLostPubackKeepsResultOfSubscriberAndRetainedOrder` |
| K24 | No request reaches the station, or it is off. It is `unconfirmed` | `TestRelayWhoseHintsAreAllLostIsUnconfirmedLikeOneThatIsOff` |
| N23 | Fixed: a leaf sends a hint, and forwards nothing on suspicion | `TestLeafBesideARelayThatWasLateSpendsUnderTwoKilobytes` |
| K29 | **Open,** as before: a limit of link measurement | `TestUplinkWithMoreJitterThanQueueIsMeasured` |

Of the wrong actions that were found later, R102 is fixed, and [K90 is narrower](remaining-wrong-actions.md) and outside the table. The known issues list any other.

One case got worse. If all witnesses return from an outage with the clocks of their shutdown, they outvote a wiped station's right clock, its fence is dated too early, and a command repeats.
4abc533 dated by monotonic clocks there. It is the table's last row. Bounding the fence by the witnesses' token would narrow it, but one wrong clock would then put every later fence in the future.
