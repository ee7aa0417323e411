# Changes of groups, filters, names and validity

Independent testers and a reviewer (models) found 19 wrong or missing actions at 29166018 with one root. The decision is a pure function of the present heads,
so a change of groups or of an order's validity left no trace of what had been skipped, run or awaited before it. [docs/decision.md](../docs/decision.md) has the resulting rules.

| Rule | Bugs |
|---|---|
| A skip is final | [B1201, B1205](bugs/B1201-skipped-command-runs.md) |
| A change of groups is one dated event of the device, and a join opens the fence again | [B1102, B1202](bugs/B1102-join-runs-superseded-order.md), B1103, B1106, B1208 |
| Each group command that may have run is a floor of the device | [B1207, B1701, B1702, R370](bugs/B1207-rename-undoes-group-command.md), B1107, B1211 |
| The later revision of a certificate is in force, and has two copies | B1101, B1109, B1712 |
| A date changes only at a discontinuity | B1303, [B1705, B1001](bugs/B1705-late-fence-repeats-orders.md) |

## Rejected

| Option | Why |
|---|---|
| Hold every older order after a join by its date alone | Without the time, even new setpoints wait |
| A timeout for that wait (by reasoning) | Silence would release the superseded setpoint, and the affected subjects are unknown until the heads arrive |
| A fence for a setpoint whose successor never ran and left with its group | It is the standing setpoint |
| A floor that binds only the actuators which could have run it | Replacing a consumer of one group by one of another undoes the command |
| A `fence` that merely never falls | B1303 also has a rise without a discontinuity |
| No floors (by reasoning) | Witnesses supply no heads of former groups, so that needs a new protocol |
| Hold all orders while a certificate cannot be saved (by reasoning) | A read-only directory would stop every consumer. Only the orders of the groups that it removes wait |

## The random histories

`TestViewChangesCauseNoWrongAction` first had one subject and one consumer, and passed 200,000 histories with the five rules. It now has two subjects, two pieces of equipment, aliases, filters,
unstarted and undelivered handouts, and crashes between any two writes or after failed ones. Without the failed writes, 29166018 fails 245 of 20,000. The five rules alone still had these faults:

| Find | Fix |
|---|---|
| A receipt said `superseded` before the cursor was on disk; a crash with a change of groups then ran the command | The receipt waits for that write |
| A setpoint that was returned as unstarted ended the floor of the command below it, and so did one that only another consumer ran | A floor ends once each actuator that got it has finished a higher order |
| A due order stayed in the queue after its filter was narrowed | [The scan includes it](bugs/narrowed-filter-keeps-due-order.md) |
| An alias whose filters had changed, or that had returned the same order, was not adopted | [B1703](bugs/B1703-alias-repeats-command.md) |
| A restore with a narrower `groups` undid a command, which 29166018 did not | Dropping a group promotes its floors, like a deletion |
| A former group's setpoint had run, a seal omitted it, and the return to that group ran its predecessor | A lowered cursor keeps it as the successor |
| A cursor was lowered past a command that had run and that a seal omits | Such a command is a floor after a lowering too |
| A second consumer's cursor at a group's command ended the floor that a deleted consumer had left, and its successor without that group undid the command (2 in 200,000) | Such a cursor ends no floor. After a rename and a wipe, it can therefore withhold another group's setpoint, as in B1107 |

The histories have complete heads, register every floor before a lost disk, and use no `include_*` option.

One run of a tester's load on real processes (240 s, 213 orders, 44 faults, 6 changes of groups, a rotation) showed no wrong action.

## G47

The table counts the withheld ones among 200 older setpoints of other subjects, after a lost disk, for 21, 60, 200 and 600 subjects at a group's command. With 20, none is withheld. It comes from the actuators' test device.

| Before the loss | 29166018 | The five rules | With a Bloom filter |
|---|---|---|---|
| Nothing | 0 | 0 | 0 |
| The station left the group, and each command withholds a setpoint | 200 | 200 | 0, 2, 28, 146 |
| The consumer was deleted; no setpoint is below the commands | 0 | 200 | 0, 2, 28, 146 |
| The groups change with the disk; no setpoint is below the commands | 0, with R370 | 200 | 0, 2, 31, 146 |

So the case is more frequent than it was, and far smaller. The filter has 768 bits and 3 hashes, so that two fit in a note beside some exact floors. A release without it reads the merged floor as before.

## Costs

| | 29166018 | Now |
|---|---|---|
| Journal bytes for a setpoint | 220 | 220 |
| For a group's command, in the same commits | 220 | 272 |
| For a command that is cancelled before its handout | 127 | 215 |
| For a lone tombstone, which now has a commit | 0 | 88 |
| The token's note, with 5 subjects at a group's command and no setpoint below | 0 | 129 |
| From a join to the new group's stored setpoint, simulated on a cellular link with 30 seeds | under 10 ms | 0.1 s; 1.2 and 1.3 s in two |

Not measured: the witnesses' load when a whole fleet joins a group, and that wait on radio links.

## What remains

| ID | Outcome | Test |
|---|---|---|
| R103 | Two histories: an undone rename, and the outage of one of two programs. Taking an empty `equipment` for the same one was tried. It ends R103, but the second of two such programs then loses each command that the first gets before it opens | `TestNameThatWasServedBesideAnotherGetsTheCommandOfItsAbsenceOnce`; an expected failure |
| A wipe with narrower `groups` | Two histories: it equals B1107, where the setpoint must run | `TestCommandOfOneGroupWithholdsNoSetpointOfAnotherConsumerAfterAWipe` |
| K12 | Two histories: a power loss during the sync of a header leaves the disk of a station that never got it. No receipt has claimed the skip. For a command, the cursor's write now suffices too | `TestPowerLossBeforeTheSyncOfASuccessorEqualsItsAbsence`, `TestSyncedSkipOutlastsTheLostHeaderOfItsSuccessor` |
| B1005, B1006 | [Fixed](bugs/B1005-postdated-setpoint-looks-new.md) where the setpoint arrives before its issue time. Afterwards it equals a new one | `TestPostdatedSetpointDoesNotLookNewAfterAWipe` |
| B1009 | Open, and not tried. After a reboot, no clock dates the earlier start, and the later date repeats nothing. Within one boot, the kernel's boot ID and clock could date it | `TestFenceIsDatedByTheStartThatFoundTheEmptyDisk`, an expected failure |
| B1011 | Two histories: the lost disk may have run the omitted order. The setpoint is withheld and reported, which the manual now says | `TestOnlyAnUnsealedOrderFromBeforeAFenceWithholdsASetpoint` |
| B1012 | Fixed by the wait after a join. An order that is issued after the join and below a postdated head still equals a new one | The exhaustive check, whose excuse is now only that case |
| B1707 | Open, and not tried. A genuine list that a seal omits looks like a forged one. A return to the earlier list would move a fleet back to witnesses that its operator is about to stop. The earlier witnesses know whether they have handed over, but no message asks them | `TestWitnessListOfRemovedKeysEndsWithTheRotation`, an expected failure; it also shows that a new list ends it |

A station that was off for over 30 days gets an old certificate order only by the routine comparison, and obeys its former groups until then. That was not changed.
