# Review of the tests that the fifth round changed

The reviewer is a model that wrote none of these changes. It read the differences between 29166018 and 8f44a08d in the tests below, and no others.
It ran none of them; its only experiments are those on the subscriber. No timeout was raised, and no seed was removed.

## Weaker

| Test | What passes now and failed before | Justified? |
|---|---|---|
| R132, `TestWipedStationsWithoutUDPStartAndCatchUpInTime` | A run without a start timeout. The test went from one seed to six, and then to `AllowFailure`, because none of the six shows the bug (d8c18de5). Each seed must still meet every deadline | **No.** No test shows R132, and none fails if the timeouts return, yet the README says that the wait "often times out". It needs a scenario that fails, or an assertion of no timeouts and a corrected row |
| `TestDeferredStartIsProlongedOnlyWithoutARecentHead` | A timeout of the start at 100 s. It replaces R263's expected failure, whose goal was no timeout. The test now requires none before 100 s and one at 100 s | Yes: [the limit at a busy witness](../docs/policy.md#starting). `start_timeouts` counts later than before, so a lower count alone does not show a fix |
| Promise check, `checkCoverage` | `uncertain` or `replaced` where `skipped` is expected, if the history has the stated cause | Yes: [new states](../docs/coverage.md#whether-an-order-has-run). `skipped` for an order that ran now fails |
| Promise check, `surveyWithoutConsumers` | `uncertain` and `replaced`, with any cause | The states are documented, but the cause is not checked here |
| Lab, `reportSkip` | An `uncertain` receipt counts as a skip, with any cause | Likewise. A station that is always uncertain passes the lab's checker; only the promise check detects it |
| Promise check, `recordRename` | After a consumer's rename: one more handout of each setpoint, fenced commands, and a lost result | Yes: [a new name begins with a fence](../docs/integration.md). It needs an event that earlier histories lacked |
| Model, `checkWait` | An order that was issued before a change of groups waits until the heads have passed its rank | Yes: [changes of groups](../docs/decision.md#changes-of-groups). That wait has no timeout |
| Model, `checkFinalStatus` and `checkDecision` | A command stays `superseded` after its successor has ceased to apply. The cursor's `SuccessorRank` may change, and its fence time if that successor is void | Yes: [a skip is final](../docs/decision.md#the-cursor). The opposite is a new violation |

## As strict or stricter

| Test | Verdict |
|---|---|
| Promise check: actions | Stricter: a fault no longer excuses an expired or stale action. Answers are compared with effects |
| Promise check: repetitions, skips, drafting | Stricter: a rejoin excuses one repetition, a successor must have been published, a command must wait for an order that every source held, and an empty disk excuses no low draft |
| Promise check: restored images | Stricter overall: the bounded wait must have ended, and one informed witness removes the excuse. One case is new: before the confirmation, all serving witnesses had a fault just after the image was made |
| Promise check: K50 and K51 | Stricter: only an arrival within 120 s is allowed, and in a recovery only at a slow peer |
| Promise check: workload | Larger: orders for single devices and polls of the console, except in a flood. A seed can therefore give another history |
| Lab's checker | Stricter: repeated setpoints, commands that repeat on any disk, reversals after the higher order's arrival, and receipts that deny a handout. Two cases now deliver late at the relay; the former input of one is kept as a violation |
| Simulator: N25, K50, K53, K63, R133 | Stricter: `ExpectFailure` instead of `AllowFailure` |
| Simulator: K47, K56, and the above except N25 | The miss must match a pattern, as must R360's. They search 30 seeds instead of 2 to 6, so a rarer miss satisfies the mark, and they still stop at the first |
| Model: `isHandoutExcused` | Stricter: after a join, only for a newer order, and only until the heads arrive |
| Mutants | Four are new, and three follow the source. "A floor needs a lost record" was deleted with its rule |
| `TestServiceOfSuccessfulHandlerOutlivesItsBridge`, `TestNoOrderWaitsInsideTheBridgeForAnUnkillableProcess` | As strict: an attempt that times out must be `failed` instead of `applied`, as [documented](../docs/integration.md). The first has `--max-attempts 1`, and its service now belongs to a failed attempt, despite its name |
| `TestForwardedOrderFromBeforeAStartWaitsForTheCatchUp` | New in this round. Its later change only inverts a callback |
| `TestSerialReplyCountsOnlyForItsRequest` | New in this round, and then stricter: two more cases, and the last read of each point |
| `TestRepeatedHandoutIsCheckedAgainAfterAPause` | As strict, for the new endpoint. "Still held" must now be refused. The cases for flags moved to `TestNextReturnsOnlyAHandoutWithAFreshAnswer`, which has one handout, so no case repeats a handout at an older daemon |

## The promise check passes with a broken MQTT subscriber

The check does not require the subscriber to apply anything. Both causes predate this round, and both remain:

- `listBridgedStates` accepts `stored` for every order behind the MQTT bridge that has no reported action, with or without a fault of the broker. `actionCounts` is only logged.
  A synthetic history with a forwarded setpoint, no action and a receipt `stored` had no violation of `coverage`, `effect`, `reported`, `skipped` or `running`. With the `exec` bridge it had one of `coverage`.
- The check does not see Python exit. The shell of `subscriberPipeline` waits for its loop, which restarts `mosquitto_sub` forever. A pipeline of that form outlived a Python process that failed at once.

From 1954238e to 73bce886, `subscriberScript` named a function that no longer existed, so runs of the promise check in that range show nothing about the subscriber.
The check should require an action for each kind of bridge in a run, and report the subscriber's exit.

## Changes after the review

- R132 is an expected failure again, and its test searches 30 seeds. It shows on 16 of the first 40, though on none of the first six.
- A deployment run fails if one of its kinds of bridge has never acted. It still does not report the subscriber's exit.
- The two checkers that accept `uncertain` with any cause are unchanged.
