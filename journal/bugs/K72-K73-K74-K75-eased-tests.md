# K72 to K75: tests that had been eased

Found by the developers (models), in reviews of their own commits. All results are simulated. Each eased form remains as a hard limit.

| ID | Strict form | Result | Now |
|---|---|---|---|
| K72 | One subject in `TestSlowPeerSurvivesItsPusher` and `TestClumpOfOrdersCrossesASlowDownlinkAboutOnce` | Passes | Required |
| K72 | 1.5 times the orders' bytes in the first | 1.63 | Expected failure |
| K73 | 20 replays close a link, after a setup with loss | Failed on 1 of 40 seeds | Fixed; see below |
| K74 | A slow neighbor draws at most 100 KiB from a metered leaf | 1.75 MB, since only the quota limits a neighbor that may have no other path | Expected failure: `TestSlowNeighborCannotMakeLeafUploadOldBodies` |
| K74 | A search for neighbors shows as a query within 10 s | No query in 1 of 8 cases; see below | Required in `TestSlowStationToleratesOnlyOneLateOrderAndOnlyIfItWasOffered` |
| K74 | 8 seeds for each fault point of the store | Passes | Required |
| K74 | A full relay has exactly its limit of inbound links | 36 for 30. That form is wrong where relays are scarce, because it leaves peers without any link | The bound is `scarcityFactor` times the limit |
| K75 | A requested order is among the first 4 deliveries | Passes | Was already required |
| K75 | A new network acts on its first command in 2 s | 1.65 to 2.01 s on 10 seeds | Expected failure in `TestNewNetworkWithDeadAddressActsOnItsFirstCommand` |

Three parts of K74 were not restored. A claimed downlink must be able to exceed the certificate's, or [stated rates](../stated-rates.md) skip commands again.
`TestSlowStationKeepsTheVisitThatPushes...` tested a mechanism that is gone. The tests with more samples check what the lab's attackers send, not the product.

## K72: the requests of a slow leaf

`TestSlowLeafUploadsNoMoreAfterItsOwnPublications` fails on 3 of 200 seeds, in the previous release (2 of them by bytes) and now. A lost or late push causes requests to 3 to 6 sources, with 3 copies each.
Their duplicate responses delay the next pushes, which causes more requests. The leaf's publications are not the cause: the mean is 8,816 bytes before them and 8,392 after, and without loss the failing seeds differ by at most 4.4%.
The hedging serves the deadline, and no change of it was tried. The test allows one such seed, if the bytes without requests meet the same limit.

## K73: fixed

Each request lets its source send three useless envelopes without a charge, and that credit never expired. Requests that were lost minutes earlier so excused replays.
The credit now ends `MaxLifetime` after it was last granted, when every response has expired. Of 300 seeds, 15 failed before and none after (simulated).
`TestTwentyReplaysCloseASlowOrMeteredLinkAfterPacketLoss` now requires it.

## K74: the missing query was an error of the test

In the one failing seed, a routine query had left just before the order was published. The search took its answer, a second after it began, instead of asking again.
The test now also accepts an answer that arrives during the search, and fails if there is neither.

## Why it stays open

Proof: for the upload in K74, a hostile device that is enrolled as slow can run the honest program on an empty disk. The metered leaf then receives exactly the packets of
a wiped station whose only neighbor it is. That station must get the whole log, so the hostile device gets it too.

The leaf now names such a device; see [N4](N4-relay-behind-leaf-cannot-catch-up.md).
