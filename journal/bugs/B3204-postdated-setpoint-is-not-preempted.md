# A command did not preempt a setpoint that was dated ahead

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A setpoint was dated 20 s ahead, and its valve jammed. A higher command of 30 s expired unwritten.

**Cause.** `hasLaterCommand` took every negative difference of the issue times for one batch.

**Fix.** It compares the absolute difference.

**Test.** `TestCommandWaitsForTheAttemptAtAnOrderThatIsDatedAhead`.

**Cost.** None. A command that is issued within 1 s of the setpoint's date still counts as of its batch.
