# B3501: a bundle omitted the signed predecessor of its command

**Found by.** An independent tester (a model) of batches, bundles and consoles, on real daemons.

**Symptom.** A carried command ran after 301 s at a cut-off station, or expired, if its predecessor was for another group or was superseded.

**Cause.** `PackBundle` selected orders by target and by being in force, and ignored the predecessor, for which the station waits.

**Fix.** It follows the chain of each unexpired command down to a setpoint for all the command's targets. The station relays what it stores, so a superseded predecessor alone could run at its neighbor. The bundle therefore also gets the setpoints and tombstones in force that may supersede an added order.

**Test.** `TestBundleHasTheSignedPredecessorsOfItsCommands` fails without the fix. The tester's script and its control pass.

**Cost.** A bundle grows by those orders, with their bodies, and its receipt lists the station's superseded ones.

**Limit.** A predecessor that the packing peer lacks or has pruned cannot be packed, and `pack` does not report that.
