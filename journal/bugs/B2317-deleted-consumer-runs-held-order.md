# The frozen process of a deleted consumer ran an old setpoint

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A bridge resumed after its consumer had been deleted, and undid a command that another name had run.

**Cause.** The client's check of a late handout ended only for `consumer_replaced`, and ignored `not_found`.

**Fix.** The [one check of a handout](../one-check-of-a-handout.md) had already fixed it: only the answer `valid` lets an order run, and every error ends the attempt.

**Test.** `TestHandoutOfADeletedConsumerIsNotValid`.

**Cost.** None.
