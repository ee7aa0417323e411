# Q11: a return to an earlier consumer name repeats commands (open)

- **Found by** an independent tester (a model) of the consumer fixes, by reading.
- **Symptom.** After a rename from A to B and back without a deletion, A gets the commands that B ran.
- **Cause.** An existing name keeps its own position.
- **Test.** `TestReturnToEarlierNameRepeatsNoCommand` is an expected failure.

## Why it stays open

Failed attempt: a stopped consumer recorded the names that were created in its absence, and skipped their commands on its return. That fixed the rename on real processes, but caused Q26, and was removed.
The requests of a rename and its reversal are those of two applications that take turns, each of which is owed every command. So a rule for either case breaks the other.
