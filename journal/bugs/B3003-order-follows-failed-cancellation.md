# A command was published after its cancellation had failed

**Found by** an independent tester (a model).

**Symptom.** The cancellation had the earlier deadline, and the console's peer returned after it. The command ran.

**Cause.** The console forgot the orders of a failed proposal.

**Fix.** It keeps them, also across a restart. An order that one of them supersedes fails as omitted, unless the peer has that successor or the order was proposed after the failure.

**Test.** `TestFailedCancellationStopsItsOrderAlsoAfterARestart`.

**Cost.** The start parses the records of failed proposals. An order is omitted at all its targets, even if the successor has only some.
