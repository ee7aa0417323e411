# B3111: a carried command that was then cancelled ran at the reconnection

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A cut-off station held a courier's command for the time. It ran it about 1 s before the cancellation arrived, if the witnesses' answer preceded its first link.

**Cause.** Only an order from before the start waited for the catch-up. A carried order arrives after the start, but nobody has named its successors.

**Fix.** That wait now covers every order that was complete before the first link, or before a late answer of the witnesses. See [Evidence about successors after a wait](../outdated-successors.md).

**Test.** `TestCarriedCommandThatWasCancelledDoesNotRunAtTheReconnection`.

**Cost.** A held order runs up to 10 s later.
