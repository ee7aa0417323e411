# Table limits

Several wrong answers came from a fixed-size table that overflowed without a defined result. This lists the limits of tables and queues in `internal/node` and `internal/protocol`.
It omits timeouts, rates, and sizes of single messages, which are refused with an error. The list comes from a search for constants and from reading their uses, so a row without a test is unverified.

*Effect* says whether an overflow can change an answer or drop work: no; only until it is *retried*; only with a *reported* error or problem; or yes.
Three limits gave wrong answers when tested, and are fixed: [V21](bugs/V21-evicted-successor-header.md), [V22](bugs/V22-successor-behind-other-targets.md) and [V23](bugs/V23-unlisted-pruned-orders.md).
One dropped work silently: [V24](bugs/V24-addresses-displace-lan.md).

## internal/node

| Constant | Value | On overflow | Effect | Test |
|---|---|---|---|---|
| `store.maxLostEntryCount` | 2^20 | The start fails and names the segment | reported |  |
| `store.MaxBatchSize`, `MaxStateSize`, `maxFileSize` | 256; 64; 512 MiB | The call fails; the core's queues are far smaller | reported |  |
| `store.maxLabelCacheSize` | 2,048 | Labels are no longer shared in memory | no |  |
| `store.maxMarkerListingCount` | 100 | A read-only store takes the last listing | no |  |
| `store.maxDelayedRetryCount` | 50 | A read error at the start counts as damage | reported |  |
| `delivery.maxConsumerCount` | 64 | `Open` refuses | reported | `TestInvalidConsumerRequestsNameTheCause` |
| `delivery.maxTombstoneCount` | 256 | The oldest name is merged into one bound | no, since V11 | `TestTombstoneLimitNeitherSkipsNorRepeatsCommand` |
| `delivery.maxRetryCount` | 4,096 | A further failure is final, and shows as `order_failed` | reported | `TestFailureBeyondTheLimitOfRetriesIsFinalAndReported` |
| `delivery.maxDeferredRanges` | 65,536 | The consumer reads no further until a deferred order ends | retried |  |
| `delivery.maxResultRanges` | 16,384 | The oldest results are forgotten, and count as acknowledged without a result | **yes**, after over 32,000 later orders | `TestResultsAreBounded` |
| `delivery.maxReportCount` | 64 | The oldest reason is dropped; the order stays unresolved | no | `TestCommandStaysUnresolvedAfterItsReasonIsDiscarded` |
| `daemon.maxUpdateReceiptCount` | 500 | The rest follows in the next update | no |  |
| `daemon.maxSourceCount` | 4,096 | The least recently used source address is forgotten | retried |  |
| `daemon.maxLocalAddressCount` | 32 | Further usable addresses are omitted, those of IPv6 first, with a warning in the log | reported, since V24 | `TestAddressesBeyondTheLimitDisplaceNoLAN` |
| `daemon.maxFailedReadCount` | 16 | Other damaged entries are read in the next second | retried |  |
| `api.maxConcurrentRequests`, `maxConnectionCount` | 256; 1,344 | A stalled request loses its slot, or the new one waits and then gets 503 | reported |  |
| `api.maxStreamedOrderCount` | 32 | Streams take turns | no |  |
| `api.maxSurveyRequestCount`, `maxSurveyStationCount` | 4; 200,000 | 429 or 413 | reported | `TestSurveyRequestIsRefusedAtItsLimits` |

## internal/protocol

| Constant | Value | On overflow | Effect | Test |
|---|---|---|---|---|
| `orderset.maxBacklogBytes`, `MaxCatchUpBacklogBytes` | 12; 8 MiB | The order is refused, or on a failed disk an older one is evicted; either is fetched again | retried, since S9 | `TestFailedWritesAreRetriedWithBoundedMemory`, `TestReturningStationGetsEveryOrderFromAGatewayWithFullDisk` |
| `orderset.maxReaderCount` | 4,096 | The read fails, and the neighbor asks again | retried | `TestReadBeyondTheLimitFailsAndDamagesNothing` |
| `orderset.maxRememberedHeaders` | 256 | One more signature check | no |  |
| `successor.maxPendingCount` | 16,384 | Headers are forgotten, except those that supersede a held order | no, since V21 | `TestFullTableOfHeadersKeepsTheSuccessorOfAHeldOrder` |
| `successor.maxRequestCount`, `maxDeferredLinkBytes`, `maxDeferredTotalBytes` | 1,024; 512 KiB; 4 MiB | The waiting message is dropped like a lost one | retried |  |
| `successor.maxSuccessorCount` | 32 | Unreachable: a device has at most 16 groups | no |  |
| `reconcile.maxPrunedEntries`, `maxUnavailableCount` | 4; 16 | The digest's count stands in for the rest | no, since V23 | `TestPrunedOrdersBeyondThoseListedStayUnavailable` |
| `reconcile.MaxListedEntries`, `MaxQueryRanges` | 1,024; 512 | The rest follows in the next query | no |  |
| `reconcile.maxPendingRanges` | 4,096 | The range waits for the next comparison. Only false answers get there | retried |  |
| `reconcile.maxRefetchBytes`, `maxRefetchCount` | 4 MiB; 3 | The rest follows in the next round; after three, the neighbor counts the order as unavailable | reported | `TestReturningStationGetsEveryOrderFromAGatewayWithFullDisk` |
| `checkpoint.maxArrivalCount`, `maxSurplusCandidateCount` | 48; 12 | The surplus stays unexplained, so the peer waits for a comparison or the next checkpoint | retried |  |
| `checkpoint.MaxPrefixCount`, `maxNamedCount`, `maxWithheldCount` | 12; 64; 24 | The order is left to the digest and to reconciliation | retried |  |
| `checkpoint.maxPendingCount` | 4 | The newest proof is replaced | no |  |
| `checkpoint.MaxWitnessCount` | 16 | Further witnesses are not followed, so if only those live, the peer is not `synchronized` | reported |  |
| `survey.MaxOrderCount`, `maxSetSize`, `MaxCollectionCount` | 1,000; 64 KiB; 3 | The survey is refused | reported | `TestSurveysAreRateLimited` |
| `survey.maxSessionCount`, `maxOperatorSessionCount` | 12; 4 | A survey is suspended until its next round | retried | `TestEveryOperatorCanRunItsLimitOfSurveys` |
| `survey.maxQueueBytes`, `maxInboxBytes`, `maxSeenCount`, `maxRevisionCount` | 512 KiB; 2 MiB; 131,072; 4 | The receipt is dropped, and sent again in the next round | retried |  |
| `survey.maxRecordCount`, `maxOperatorCount` | 256; 64 | The oldest is forgotten, so its replay may cost bytes | no |  |
| `survey.maxRecipientCount` | 32 | The leaf ranks a neighbor as new | no |  |
| `survey.maxHintCount`, `maxCarrierBytes` | 4; 1,500 | The station stays `unconfirmed` (K24) | reported | `TestSurveyReachesARelayWhoseHintsAreAllLost` |
| `survey.maxTotalReasonSize` | 250 | Reasons are omitted; states are not | no | `TestReceiptKeepsEveryStateWithinItsSizeLimit` |
| `witness.maxExaminedSuccessorCount`, `maxNamedSuccessorCount` | 64; 4 | Orders that share a target are still examined, and named first | no since V22, but a fifth partial successor is not named | `TestWitnessNamesASuccessorBehindManyOrdersForOtherTargets` |
| `witness.maxActiveJobCount`, `maxForwardingJobCount`, `maxWatchCount` | 1,024; 512; 1,024 | The record waits, and counts as unconfirmed | retried |  |
| `witness.maxInquiryCount` | 128 | The order waits for the listings | retried |  |
| `witness.maxListedCount` | 32,768 | The answer covers no older order, which is held or skipped | reported |  |
| `witness.maxShardSize` | 8,192 | The witness refuses the counter, and says so to the device and in its log | reported | `TestFullShardRefusesOnlyNewDevices` |
| `witness.maxRunCount` | 256 | The oldest uncompared run is dropped. A witness that still has its statement starts a recovery, whose skips are reported | reported | `TestImageIsNoticedAfterMoreStartsThanTheCounterLists` |
| `witness.maxStatedDiscountCount` | 8 | The station asks for the corrections of every order that is still ahead | retried | `TestCorrectionsBeyondTheStatedLimitsAreExecutedOrDisputed` |
| `witness.maxStatedCorrectionCount` | 256 | Further corrections are not stated. A station that got the postdated order before its signed time reports `ranking_disputed` | reported | the same |
| `witness.maxClockStepCount` | 16 | Two steps are merged, so a command may be skipped | reported |  |
| `witness.maxAwaitedCount` | 128 | A longer cycle of recovering witnesses is not detected, and the snapshot stays open | reported |  |
| `witness.maxNeighborWitnessCount`, `maxSnapshotNeighborCount`, `maxAskedNeighborCount` | 8; 32; 8 | Further neighbors are not asked | reported |  |
| `witness.maxUnlistedCount` | 16 | A witness that is no longer configured is forgotten | no |  |
| `peer.maxPublicationCount` | 1,024 | The publication fails as not stored | reported | `TestPublicationBeyondTheLimitOfWaitingOnesIsRefusedAndCanBeRepeated` |
| `peer.maxDeferredLinkBytes`, `maxDeferredTotalBytes` | 8; 256 KiB | The message is dropped, and reconciliation finds the order | retried |  |
| `chain.maxAmendmentCount`, `maxRevocationBytes`, `maxSupplementBytes` | 512; 192; 576 KiB | The publication is refused; neighbors accept more | reported | `TestRevocationsOfTwoPartitionsMergeAtTheAmendmentLimit` |
| `chain.maxReportCount`, `maxLeafReportCount` | one supplement; 64 | Older reports follow once the newer ones are adopted | retried | `TestRemovedKeysCannotDisplaceAGenuineReport` |
| `chain.maxChainOnlyLinks`, `maxInboundProvisionalLinks` | 2; 64 | The handshake is refused | retried | `TestUnknownIssuersAreRateLimitedAndReplaceNoLink` |
| `transfer.MaxListedCount`, `maxOldHeaderCount`, `maxPartialBytes`, `maxSourceRequests` | 16,384; 2,048; 4 MiB; 256 | Listing or fetching pauses | retried |  |
| `transfer.maxOfferAllowance`, `maxQueuedOfferCount`, `recentOrderCount` | 32; 64; 64 | Reconciliation finds the order | retried | `TestNeighborsWithoutADeliveryShareOneOfferAllowance` |
| `transfer.maxPostponedCount`, `maxClientJobs`, `maxReadBytes` | 256; 256; 4 MiB | The envelope or request is dropped | retried |  |
| `transfer.maxRefusedCount` | 4,096 | All refusals are forgotten, so those orders are fetched and refused again, and the peer may not become `synchronized` | retried |  |
| `transfer.maxBlockedCount` | 1,024 | A pass ends, so orders behind that many without a source wait until those are given up | retried |  |
| `transfer.maxCachedCount`, `maxCachedBytes`, `maxFormerClients` | 64; 3 MiB; 256 | A disk read, or a fresh quota | no |  |
| `overlay.maxBanCount` | 16,384 | The oldest ban ends early | no | `TestBanListIsBounded` |
| `overlay.maxInboundCount`, `maxStandbyCount`, `maxLANInboundCount`, `maxAttemptCount` | 1,024; 2,048; 16; 24 | The link is refused or waits | retried | `TestFullRelayAdmitsOtherClassesAndRecommendedApplicants` |
| `overlay.maxRegistrySize`, `maxContactedCount`, `maxCloneReportCount` | 32,768; 128; 4 | An entry is replaced | no |  |
| `session.maxDialCount`, `maxPendingCount`, `maxHistoryCount` | 256; 4,096; 16,384 | A handshake fails, or a rate's period ends early | retried | `TestDialFailsWithItsCause`, `TestFloodFromUnlimitedAddressesHasBoundedCostAndState` |
| `link.maxQueuedBytes`, `maxTotalQueuedBytes`, `maxTrackedPacketCount` | by priority; 8 MiB; 4,096 | `Send` refuses, or sending pauses | retried |  |
| `link.maxPartialCount`, `maxPartialBytes`, `maxTotalPartialBytes` | 1,024; 3; 8 MiB | The oldest message is dropped, or the largest holder's link closes | retried |  |
| `link.maxLostPacketCount`, `maxAbandonedDialCount` | 64; 256 | A measurement is forgotten | no |  |
