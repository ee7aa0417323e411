# Q11: a return to an earlier consumer name repeated commands

- **Found by** an independent tester (a model) of the consumer fixes, by reading.
- **Symptom.** After a rename from A to B and back without a deletion, A got the commands that B ran.
- **Cause.** An existing name kept its own position.
- **Fix.** A stopped consumer records the names that are created in its absence, until its next request for an order. When it is opened again, it skips and reports
  their commands, unless they are connected. Names that have run together inherit nothing.
- **Test.** `TestReturnToEarlierNameRepeatsNoCommand`, and its control `TestNamesThatHaveRunTogetherInheritNothing`.
- **Cost.** A new name causes one write for each stopped consumer. The silent repetition has become the reported skip below.

## Why it stays open

Proof: the requests of a rename and its reversal are those of an actuator that returns after a logger was created and stopped in its absence. The first must not get the
commands, and the second is owed them. `TestActuatorGetsCommandThatLoggerTookInItsAbsence` is the expected failure.
