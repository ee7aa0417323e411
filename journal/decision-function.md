# One decision function, and a fence that is data

## Problem

At 4abc533 a station reconstructed history from clocks, listings and old state. There were seven comparisons of "later", seven predicates for "may have run"
and 67 stored fields for each consumer. Each fix changed the others: the list of open bugs grew from 96 to 107, and about a third of the new ones were regressions.
With no fault at all, two desks could end a station on the older order.

The replacement is one signed rank, one cursor for each subject, and one operation for every discontinuity. `docs/decision.md` has the rules.

## Options

| Question | Options | Choice |
|---|---|---|
| Where do the actuators live? | In the daemon, calling the core for each fact; or in the core | The core. The old decision locked the core repeatedly and saw no single state, and the virtual network could not run real consumers. |
| How is a fence applied? | One pass that rewrites every cursor, atomically with the token; or lazily, from a stored time | Lazily. A pass is 120,000 writes for each actuator, and a command that arrives later needs the lazy rule anyway. A cursor stores the date of the start in which it was set, which says whether a fence is later. |
| Does a fence lower a cursor? | Always to the highest known order; or only if the cursor's order no longer applies | Only then. A damaged log can lose the command at an intact cursor, and lowering would run the setpoint below it. |
| What does a pin fence? | The actuator, or the subject | The subject. No record of any other is lost, and a wider fence repeats every setpoint. |

Only the chosen options were built, so the first two rows rest on reasoning.

## The exhaustive check

`go test ./internal/protocol/decision` drives the real `DecideSubject` through a model of one subject, one station and three witnesses: every mix of kinds, every sequence
of issue times against the ranks, a crash at every step, failed and returned attempts, and witnesses that never answer. The registration and the fence around it are the
model's own; their real packages are tested on the virtual network. The model omits seals, the 10 s wait, hostile or wiped witnesses, and snapshots of a running machine.

With `-full`:

| Environment | Orders | Starts | States |
|---|---:|---:|---:|
| late bodies | 3 | 1 | 4,470,682 |
| renames | 3 | 1 | 13,482,606 |
| invalidation | 3 | 1 | 22,422,210 |
| groups | 3 | 1 | 30,031,916 |
| wipes | 3 | 2 | 66,029,848 |
| wipes and late bodies | 2 | 3 | 17,566,440 |
| wipes and expiry | 2 | 3 | 51,062,465 |
| wipes and postdating | 2 | 3 | 30,447,721 |
| wipes and renames | 2 | 2 | 7,391,506 |
| restarts and invalidation | 2 | 2 | 14,168,726 |
| restarts and groups | 2 | 2 | 13,362,220 |
| images and postdating | 2 | 2 | 6,085,434 |
| images and wipes | 2 | 3 | 52,014,067 |

That is 328 million states in 6 minutes on four cores, with no violation but the cases that no design can prevent. Three orders with three starts did not finish in 25 minutes.

With `-mutants`, the tests must fail for each of 34 mutants, one for each rule. Three survived the first run. They showed that the reduced check never reached an expiry with an unknown time,
and had no invariant for a joined group or for a result that is newer than the fence.

## Rules that were refuted

| First version | Counterexample | Found by | Now |
|---|---|---|---|
| A fence needs the witnesses' heads | Setpoint S, then command C1 runs. After a wipe, a new C2 displaces C1 as the head. The station never learns of C1, and runs S | writing the model | The witness also supplies the highest orders from before the fence, and keeps a displaced head until its successor leaves the window |
| A new order needs nothing more | A new actuator's fence has no time yet. A new command ranks below one that the old name has run | the check | No order runs below a command that an undated fence may cover |
| Only an order above the cursor starts at attempt 2 | A fence arrives during an attempt, which then returns unstarted, and the next one is attempt 1 | the check | Any order that a fence covers starts at attempt 2, and such a command is never retried |
| A cursor at an order that a seal omits is lowered | In an ordinary ceremony the supplement arrives after the rotation, so the equipment went X, W, X. 2 of 200 simulated regional fleets; 4abc533 had none in 400 | the simulator | The cursor stays, and the station reports the unsealed order. A genuine one and a forged one look alike. This also removed the exception for orders that were valid at the upgrade |
| Each command waits 10 s from its own arrival | Two commands wait for one setpoint. The higher one arrived first, and overtook the complete lower one | the simulator | When a command stops waiting, so do those below it |
| An open fence holds every setpoint from before the start | A station restarts during its recovery, and holds a setpoint that no lost disk can have had | the simulator | It holds only those from before the fence |

Two additions came from reasoning. A command waits its 10 s for any lower order that cannot run yet, not only for an incomplete one. A setpoint without a result is repeated once before a higher command,
so that a relative command keeps its base, and an order that crashes its handler blocks nothing.

## What remains

On NB-IoT and UHF a registration takes 20 to 45 s, so a new command can overtake a complete lower order from before the start. That is reported as `overtaken`.
Waiting longer would make a new command depend on the witnesses. Quicker starts shrink the case.
