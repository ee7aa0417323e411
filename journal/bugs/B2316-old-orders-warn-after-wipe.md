# After a wipe of its peer, the console reported old orders as new

**Found by** an independent tester (a model).

**Symptom.** Ten such warnings displaced a real one.

**Cause.** It compared delivery times, which a new log resets.

**Fix.** A proposal records its subjects' highest versions. They decide if the log is newer than the proposal.

**Test.** `TestNewLogWarnsOnlyOfOrdersThatTheProposalDidNotKnow`.

**Cost.** After a wipe, a late order below the known version gets no warning.
