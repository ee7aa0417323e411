# U4: a reused unit kept its epoch

**Found by.** An independent tester (a model) of the recovery fixes.

**Symptom.** A unit became another station's spare by a copy of an enrollment directory. It repeated that station's command.

**Cause.** Only `device install` ended the epoch (G2), and, by reading, a running daemon could write its marker again.

**Fix.** The store saves the serial and key of each start, and another pair starts an epoch and deletes the consumers, so that the current setpoints are handed out. `device install` refuses another identity while a daemon has the store, which also covers a daemon of the second release.

**Test.** `TestStoreOfAnotherDeviceStartsARecovery` and `TestAnotherOwnerInheritsNoConsumer`.

**Cost and limits.** One more state file. A store that only the second release has opened names no owner, so a copy over it goes unnoticed.

## Why it stays open

Proof: a store of the second release names no device, apart from a consumer's reservation, which a clean stop removes. A copy of another enrollment over it and a restored copy of its own credentials leave the same store beside newer files. Only the first needs a recovery, which would skip commands in the second.
`TestStoreThatNamesNoOwnerStartsARecoveryForAnotherDevice` is the expected failure.
