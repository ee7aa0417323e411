# The lock of a serial line stayed on an unplugged adapter

**Found by** an independent tester (a model) who compared the code with the Modbus specifications.

**Symptom.** Another process could take the new device, and one stray reply shifted every reread.

**Cause.** After a timeout, the library's descriptor was reopened, but not the one for the lock and the flush.

**Fix.** Both are opened and closed together, and the input is read through the port itself. A timeout closes neither, so the terminal's echo is no longer turned on in between.

**Test.** `TestLockFollowsAnAdapterThatIsPluggedInAgain`.

**Cost.** None.
