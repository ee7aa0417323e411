# Q11: a return to an earlier consumer name repeats commands (open)

- **Found by** an independent tester (a model) of the consumer fixes, by reading.
- **Symptom.** After a rename from A to B and back without a deletion, A gets the commands that B ran.
- **Cause.** An existing name keeps its own position.
- **Fix.** None was built.
- **Other attempts and options.** The requests are the same as those of an actuator that returns after a logger was created and stopped in its absence. That one
  is owed the commands, so a rule for either case breaks the other.
- **Test.** `TestReturnToEarlierNameRepeatsNoCommand` is an expected failure.
