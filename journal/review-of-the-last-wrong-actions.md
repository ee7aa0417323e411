# Review of the last wrong actions

An independent reviewer (a model) checked [those changes](last-wrong-actions.md), the replaced tests, and three failures without a known cause.

## Cases that had moved to the threat model

As in [the earlier review](review-of-reclassified-issues.md), a case stays there only if no fix is left to try and a test shows a safe response.

| ID | Verdict | Reason |
|---|---|---|
| K16 | Known issue | The next bridge could look for survivors, or handlers could run in a PID namespace. A new test case shows the failure on real processes |
| K90 | Known issue | The command runs twice. A hypervisor's generation ID could tell the two histories apart, and was not tried |
| R102 | Known issue | The row named only a correction that no witness has. But one witness makes a peer `synchronized`, and another can have confirmed the correction. Asking all is left to try |
| R103 | Known issue | The command runs twice without a report. A hash of a bridge's handler or topic is left to try |
| R105 | Stays | The row is valid RFC 4180 with the right number of cells, and each signer sees the payload |
| K24 | Stays | `unconfirmed` is true, and no finite number of hints ends the case |

## A postdated order after a wipe

A setpoint that is dated 20 s ahead runs, a higher command runs, and the station is wiped in a partition. From its issue time on, the setpoint looks new.

| Option | Result |
|---|---|
| Hold an order that arrived before its issue time until the fence | It misses the same order when that arrives a moment later, so the exception would remain. A new setpoint of a fast clock would wait for the witnesses |
| Treat the first 30 s after a wipe as before it | It ends the reversal, but every emergency order of those seconds would wait for the witnesses |
| **Keep the documented exception** | The manual promises that a new order needs no witness, and the station cannot tell this one from a new one |

The check's excuse was too wide: it also covered a repeated command, a handout before the issue time, and one during the start's wait. It now covers none of them, has a mutation test, and still explains the three stations.

## The wait for a lower order

A seeded simulation reported a skip after a wait of 8.8 s. The product counted the 10 s from the command's acceptance, and the checker from its write, which had been held for 1.2 s.
The checker was right: an order arrives when it is on disk, and a failing disk could use up the whole wait. `TestDelayedWriteDoesNotShortenTheWaitForALowerOrder` failed before the fix.

## An attempt in a restored journal

`TestBackupDuringSlowHandlerBlocksNoSubject` failed once, by 0.2 s. Such an attempt blocked its subject for 30 s from the start, so a new order met its deadline only if it was published over half a second later.
The wait is now 20 s, which is two heartbeats of a bridge.

## Overtaken orders under the harsh load

Real processes, 20 peers. The check now counts the orders that were signed after the higher command had already run at that station.

| Seed | Targeted deliveries | Overtaken | Signed after the command had run | The rest, in 1,000 |
|---|---|---|---|---|
| 202, before the wait of short-lived commands | 9,037 | 73 | 52 | 2.3 |
| 301 | 8,111 | 34 | 25 | 1.1 |
| 302 | 7,783 | 6 | 4 | 0.3 |

So 7 in 10 are drafts of a slow clock without `--data`, which rank below a command that ran 7 to 76 s earlier. No wait can help them, and `publish` names that command.
Most of the others are rivals that were published at once, of which the lower one had a body or came out of a fault 0.3 to 34 s later.

## Replaced tests

| Test | Verdict |
|---|---|
| `TestLiveOrdersCauseNoTimeRequestAndDoNotWait`, the rule of the short lifetime | As strict: they name the only hold and its length |
| `TestIdleHourFitsTheDailyBudgetWhateverTheHistory` | Stricter: paired means in place of a minimum, and the budget on each of six runs |
| `TestLeafWithOneNeighborReportsWithinTheLiveDeadline` (K121) | The limit is unchanged |
| `TestCatchUpFetchesOwnOrdersFirst` (K122) | Looser on one seed, but it has eight, a bound on each, and a row |
| The test of K123 | That bug is fixed, and the test again allows 2 minutes on every seed |
| `TestRequestedOrderOvertakesNewerPushes` | Its subject is asserted as before. It allows 40 s for the other 36 orders where it once allowed 30, and a median of 30 s on nine seeds. That burst on UHF can miss the deadline |

## Failures that were seen once

- **`mosquitto_sub -W 1` hung.** Its alarm handler takes a lock that the interrupted code may hold ([issue 3175](https://github.com/eclipse-mosquitto/mosquitto/issues/3175)).
  Pausing it across the alarm left 2 of 900 runs in a futex wait. The harness now kills it.
- **A command with a lifetime of 8 s was never handed out** in `TestBridgeThatWasPausedRunsNoExpiredCommand`. **The cause was not found.** It did not recur in 400 runs on two saturated cores, nor in 600 with both daemons stopped for up to 3 s at a time.
  A slow witness did not widen the known time (8 runs), and no start was still waiting (60 runs). A sync or a pause that outlasts the lifetime would give that symptom rightly. The test now prints the holds, the evidence and the log when it fails.
