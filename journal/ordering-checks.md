# The checks of a subject's sequence

An independent tester (a model) found that the checks had been loosened with each fix of the ordering, and that nothing showed that the new rules could fail.

| Check | Was | Is |
|---|---|---|
| `findSkipTime` in `test/promises` | Any later command excused a setpoint that may precede the disk | A command that ran on this disk excuses it only if the setpoint was not available yet. Any other must be in the log, or unsealed |
| `findLaterCommandTime` in the lab | Any later command that was handed out excused it | The same rule. It still excuses a setpoint that may have waited for a listing or a seal, and reads no receipt of a setpoint |
| `reverted` in both | A setpoint after a later command of the same disk | Also of an earlier disk, and a command after a later order if both were unread |
| `TestInvariantsHoldUnderRandomChangesOfGroups` | Any command without a handout excused the setpoint | It predicts each handout and report. That showed [Q44](bugs/G45-Q44-left-group-undoes-command.md) |
| The test of a reused unit | The payloads returned before the consumer existed | A second test keeps the disk cap, so only the consumer causes the fetch |

The lab's first form of that rule allowed a wait for a listing only to orders from before the disk. Slow-link seed 132 then showed two later commands that waited for one, which is a documented hold. Its second form allowed that to any order from before the disk's first handout.
A reviewer (a model) who had not written it found that weaker than P82, which excuses only a held order: the first two orders after a quiet hour were excused, and an overtaking order that was the first handout excused itself.
Such an order must now also have been in that hold during the request that overtook it, as the simulator observes. Seed 132 passes, so the hold was real, and seeds 1 to 181 show no `reverted`. `cluster` sees no holds, and keeps the first form.
The new row of `TestOnlyAnOrderThatAwaitsAListingMayBeOvertaken` has no hold, and expects `reverted`. An order that may precede the disk is still excused without that evidence.

The existing runs rarely had two unread orders of a subject: the simulation with replaced disks passed the first four mutants below. So each checker has a workload for that, and a table of histories.

| Mutant of the product | Fails |
|---|---|
| Unread orders go by the log | the promise check and the lab (`reverted`), and the actuator model |
| A late setpoint is handed out | those three, and the groups test |
| Any later command in the log withholds a setpoint | the promise check (`skipped`), the lab and the actuator model |
| Listed commands hold no setpoint | the lab (`reverted`), and `peer/later_command_test.go` |
| The commands of a joined group are ignored | the groups test |
| A consumer does not await a pruned setpoint | `TestReusedUnitFetchesAPrunedSetpointForItsConsumer` |
