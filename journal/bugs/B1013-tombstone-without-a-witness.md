# A cancellation is a tombstone while a witness is down

**Found by** a review of the code by a model.

**Symptom.** The equipment stays where the mistake put it.

**Cause.** Two histories look the same to the drafting peer. In one, the previous setpoint is the last it holds. In the other, a confirmed correction followed that setpoint, and only the silent witness and one other peer have it. Repeating the setpoint would undo that correction.

**Fix.** None is possible while one witness can confirm an order. The reason now points to `status`, which lists the witnesses, and the operator can draft the intended setpoint.

**Test.** `TestCancellationRevertsNoCorrectionThatTheMistakesAuthorLacksToo` shows the safe response.

**Cost.** The bug remains. A majority of witnesses would suffice if a confirmation needed one too.
