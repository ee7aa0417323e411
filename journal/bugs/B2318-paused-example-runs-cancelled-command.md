# The example consumer applied a command that was cancelled while it was frozen

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** `examples/consumer.py` resumed after 5 s, read a response that had waited in its socket, and applied it.

**Cause.** Only the Go client asked again about a late response.

**Fix.** The example makes the [one check of a handout](../one-check-of-a-handout.md) inside its transaction, and repeats one whose answer took over 1 s.

**Test.** `TestPythonConsumerExampleAsksAgainAfterALateAnswer` and `TestCommandThatIsCancelledAfterItsHandoutDoesNotRun`.

**Cost.** One request for each order.
