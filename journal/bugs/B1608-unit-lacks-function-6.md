# A unit without function 5 or 6 could not be written

**Found by** an independent tester (a model) who compared the code with the Modbus specifications.

**Symptom.** Each write of one register got exception 1.

**Cause.** The function was fixed.

**Fix.** That exception proves that nothing was written, so function 15 or 16 follows, and is remembered. Exceptions 1 to 3, 6 and 10 now count as unwritten, the last two are retried for a command too, and an unknown code is an exception and not silence.

**Test.** `TestUnitWithoutSingleWritesGetsTheOtherFunction` and `TestOnlyARefusalProvesThatNothingWasWritten`.

**Cost.** None.
