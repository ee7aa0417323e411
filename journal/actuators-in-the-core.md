# Actuators in the core

## Problem

Package `delivery` kept 67 stored fields for each consumer, rewrote all of them for each acknowledgement (up to 187 kB), and asked the core
through callbacks under four locks. Package `actuator` replaces it: a deterministic state machine around `decision.DecideSubject`.

## Choices

**Only changed subjects are evaluated.** A subject is *watched* only while it has an attempt, or an order that is pending, held or expired.
An evidence change evaluates the watched ones. A new fence, the first known time, the end of a start's wait and a chain change evaluate all.
Evaluation on request was rejected: a lowered cursor is fenced at the time of its evaluation, so a late one would skip fresh commands.

The first version read each subject downwards through 24 hours to find superseded commands, which is quadratic for a busy subject.
Now the hook names the changed order, and a watch remembers its open orders. Only a full evaluation lists the recent commands, which covers a crash between an order and its skip record.

**A handout is one write.** The previous cursor stays in memory until the sync ends. The decision is then repeated, and must give the same cursor.
Otherwise the previous cursor is written back. Marking the order `unstarted` instead would have overtaken a lower command that arrived during the sync.

**Writes name keys, not values.** The value is read from memory at each write, so the repetition of a failed write is never stale.
A failure also fails every later request that is waiting, since that may depend on it.

**The attempt is part of the cursor record,** so a running handler keeps its subject busy across a restart of the daemon.
After a fence it ends in 30 s unless its process confirms it, since a restored journal can hold an attempt of long ago.

**Simulated devices store no cursors for their history.** A shared map of cursors does not work, because the heads depend on each device's targets.
`IsInHistory` derives the cursor from the shared index instead.

**A returning name (Q11).** Creating an actuator marks the others with overlapping filters. A request with the current epoch removes the mark, and an opening turns it into a fence.
That needs no test of process liveness. I first let the fenced name mark the others in turn. That covers A, B, A, B, but it fences two consumers that run alternately at every run,
so neither ever gets a command. The two histories are indistinguishable, and alternating consumers were supported. So after one fence, two names count as two actuators.

**`start_at_end` (C15)** has no effect on a device that has a fence with a lost record, however long ago. A consumer whose state was lost cannot be told from a new one,
and the current setpoints are the ordered state. The former limit of 24 hours was the bug.

**An acknowledgement without a result (Q12)** outranks another consumer's `applied` unless the consumer is a display. The former rule inferred that from past results.

**A tombstone's receipt** is `skipped` with the reason `cancellation in force`. If a receipt has no room for the reason, coverage then fails instead of passing.

**An overtaken head is reported even if it was applied.** That happens only if a seal omits the order at the cursor, or if that is a command of a former group.

**A set of subjects for a bridge has a third state, undecided.** With two, each start of the daemon would delete every retained setpoint until the time was known.

**C12 stays.** Any limit on running retries delays one, and without a limit they take a consumer's whole capacity.

## Faults that the tests found

- The property test (60,000 seeds) found a cursor that outlived its result: one write failed, a later one succeeded, and the process crashed. The command was later reported as superseded.
  It is now `unverified`. My first guess at that seed was wrong, but was another real fault: the end of a restored attempt dropped the orders that had just arrived from that evaluation.
- Q31: a new command overtook its setpoint of 4 kB after `recovery close`, on 4 of 4 seeds. The header was known, so its body was not made urgent, and came after 26 s. It now comes first.
- A relay among droppers lost its receipt in 10 of 200 surveys at 4abc533, and in 12 now: each of two leaves could afford one unacknowledged copy. With an acknowledged copy it is 0 of 200.
- Of 33 mutants of the package, 8 survived at first. One showed redundant code, and the others got tests.

## Measurements

`go test -bench . ./internal/protocol/actuator`, with a simulated device and journal, three runs, on a 32-core EPYC at a load of about 26. There are 120,000 subjects and 64 actuators.

| Operation | Time |
|---|---|
| An order, its handout and its acknowledgement | 41 to 43 µs |
| The same for all 64 actuators | 2.1 to 2.4 ms |
| A change of the evidence | 8 to 12 µs |
| An evaluation of all subjects | 0.9 to 1.0 s, and 1.6 s with the peer's real index |
| Loading the journal, and that evaluation | 2.9 to 3.1 s |
| A backlog of 120,000 orders at one actuator | 4.0 to 5.4 s |

A handout and its acknowledgement write four keys of under 256 bytes in all. An idle actuator allocates 1.5 kB at its start.
The first version took 143 µs for an order and 3.5 s for all subjects, at a load of about 39. Its profile showed the sorting of an empty map for each actuator and call, and the pattern matcher's search for a wildcard.

The package has about 2,100 lines of code, against an aim of 1,300. The released API's acknowledgements, reports and receipts, and the stored formats, take about half.
