# K80: some rules had no test, and several required runs were not made

**Source:** [an earlier review](../slow-link-review.md), and a coverage profile.

**Method.** The tests of `internal/protocol` and `internal/node` ran 19,354 of their 20,425 statements (94.8%), at the commit "Add the runs of three more leads".
Of the blocks that they did not run, 251 had changed since f9d45ab, not counting plain error returns. Many belong to the API or to offline commands, whose tests are elsewhere and were not in the profile.
The blocks that decide what a consumer gets, or what stays on disk, were taken first.

**Fix.** Each test was seen to fail with the mutant in its row.

| Rule | Test | Mutant |
|---|---|---|
| A new digest cancels older ones | `TestRetransmittedDigestDoesNotReplaceANewerOne`, which existed by now | No cancellation |
| A doubted issue time expires nothing | `TestDoubtedIssueTimeExpiresNoOrder` | The doubt is ignored |
| Only the latest handout can be withdrawn | `TestOnlyAnUnreceivedCommandIsAFirstAttemptAgain` | The attempt is not compared |
| Current orders are unknown while a subject's first one is incomplete | `TestCurrentOrdersAreUnknownWhileTheFirstOfAMatchingSubjectIsIncomplete` | A wildcard matches no hash |
| A revoked repair keeps its order known | `TestRevokedRepairLeavesTheOrderKnownAndDamaged` | The entry is removed |
| A successor for some targets is named | `TestOrderIsCoveredOnlyIfSuccessorsAddressEachTarget` | It is dropped |
| A pin waits for an earlier save | `TestPinIsRefusedWhileAnotherChainIsBeingSaved` | No refusal |
| A device key is never overwritten | `TestDeviceKeyIsNeverOverwritten` | No refusal |
| Each problem has an alert | `TestEveryProblemCodeHasAnAlertAMetricAndAManualRow` | The earlier `alerts.yml`, which missed `no_neighbors` at a peer that reaches only its LAN |

**Still not run by those packages' tests.** Among others: a read that finds an order of an abandoned branch, the eviction of catch-up orders on a failed disk,
a fork directly above the saved generation, a replaced witness during a confirmation or an inquiry, a snapshot that loses some of its targets, over 16 clock steps,
and the move of a damaged irreplaceable state. A branch that runs may still lack an assertion; no general mutation test was made.

**Runs that this work did not make.** The drill on 20,000 real processes, 1,000 random fleets, 240,000 simulated peers, and ten passes of `go test ./...` on two cores.
The Windows and macOS builds are compiled and never run, and no hardware security key was used.
