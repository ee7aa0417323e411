# The sequence in which a console publishes signed orders

**Problem.** The console sequenced whole proposals, by one version for each subject. A tester showed three wrong actions (B3001 to B3003) and a stall (B3004).
Proposals have no consistent sequence: a corrected sheet precedes a cancellation in the subject of a setpoint, and follows it in that of a command.

| Option | Outcome |
|---|---|
| A better fallback for a cycle of proposals | Rejected by reasoning: two batches can each hold the other's successor. |
| One goroutine that stores all waiting orders in a sorted list | Rejected by reasoning: one postdated order or one large batch would delay every subject. |
| Each order waits for the signed orders that precede it at a common station | Chosen. |

`drafting.RankedHeader.CompareSequence` is a total order within a subject, so the waits have no cycle. It is the sequence of a courier's bundle.
It also replaces the sequence of the rows within a batch, because a mixture of both can have a cycle.
No worker blocks on a predecessor, since two batches could then occupy each other's workers.

A failed proposal stops only what it supersedes, and only what was proposed before the failure. Drafts do not outrank failed proposals, so a lasting ban could refuse the repetition of a cancellation.

`publish` keeps the sequence that its caller gives, and shares only the rule for omissions.

**Cost.** Each order is compared with the waiting orders of its subject, which is quadratic. This was not measured for many full batches of one subject.
