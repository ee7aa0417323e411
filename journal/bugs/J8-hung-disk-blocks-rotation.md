# J8: a gateway whose syncs hung relayed nothing after a rotation

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** The station behind it got no order of the new generation in 90 s.

**Cause.** Only a write that returned an error made the peer relay under the new chain.

**Fix.** The stall monitor also tells the chain that its pending write counts as failed.

**Test.** `TestPeerWhoseSyncsHangAcceptsOrdersOfANewGenerationForRelaying`.

**Cost.** If the write of the chain is the first to hang, relaying pauses for up to 35 s.
