# After a wipe, a consumer undid a command

**Found** by an independent tester (a model), on real processes of 29166018. Another consumer had connected first, and had run a later setpoint of its own group.

**Cause.** `isFloorRedundant` asked only the actuators that exist, and a lost disk may have had others.

**Fix.** After a lost disk, an order that misses one of the device's groups ends no floor. Such a floor stays until an order for the device or for every device, which takes room in the token.

**Test.** `TestFirstConsumerAfterAWipeKeepsTheFloorThatAnotherNeeds`.
