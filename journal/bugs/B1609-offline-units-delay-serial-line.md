# Units that were off delayed the orders of a working one

**Found by** an independent tester (a model) who compared the code with the Modbus specifications.

**Symptom.** With ten of them, a write took 40 s.

**Cause.** Each attempt held the line for two reads and two pauses, in the sequence of arrival.

**Fix.** A failure holds it for one timeout. The requests to failed units then share one place in the queue.

**Test.** `TestUnitThatAnswersGoesBeforeThoseThatHaveFailed`.

**Cost.** None. Each unit that fails unnoticed still costs one timeout, so 30 at once make an order late.
