# S8: after a rotation, a gateway with a full disk relayed nothing

**Found by** an independent tester (a model), in the data path.

**How it showed.** The station behind it got no order of the new generation, and stayed `synchronized`.

**Cause.** A chain was used only once it was saved. That rule and relaying on a failed disk conflict.

**Fix.** After a failed write, the peer uses and announces the longer chain from memory. It writes no order and confirms no rotation until the chain is saved, so a crash leaves it like a peer that missed the rotation. A change of branch still waits for the disk. While the write hangs, the peer issues no checkpoint.

**Test.** `TestGatewayWithFullDiskRelaysAcrossRotationsAndDeliversOnlyAfterTheChainIsSaved`.

**Cost.** A restart on the failed disk forgets the rotation; see [J5](J5-unsaved-rotation-reported.md).
