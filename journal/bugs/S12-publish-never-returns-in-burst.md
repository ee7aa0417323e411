# S12: at a cut-off peer, no `publish` returned during a burst

**Found by** an independent tester (a model) of the data path.

**Symptom.** With a new `publish` every 5 s, all calls returned together, the first after 65 s.

**Cause.** All calls shared one deadline, and a new call counted as progress.

**Fix.** Each call has its own deadline. The progress and size of its own batch and of earlier calls count for it, since they share the uplink. Those of later calls do not. Merely not counting the new call
would have left the same fault at a peer with neighbors but no witness, where each new order makes real progress.

**Test.** `TestLaterPublicationsDoNotProlongACall` has both cases.

**Cost.** A call can time out while later, smaller orders take the whole uplink. Its order still spreads.
