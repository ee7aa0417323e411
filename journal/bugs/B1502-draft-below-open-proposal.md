# A draft with a slow clock ranked below an open proposal

**Found by** an independent tester (a model).

**Symptom.** The gate closed and then opened, although "close" was drafted later.

**Cause.** `order create --console` learned only of published orders.

**Fix.** The answer has the version that each subject must exceed. No signature proves it, so the draft fails if it is over 5 minutes ahead of the clock and the proved orders. A new proposal that does not rank above an earlier one says so.

**Test.** `TestDraftWithASlowClockOutranksAnOpenProposal`.

**Cost.** A hostile console can raise a version by 5 minutes.
