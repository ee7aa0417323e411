# O19: `doctor` passed a file system that takes no write

- **Found by** an independent tester (a model) of backup, restore and upgrade, as a lead. It was reproduced on a tmpfs.
- **Symptom.** The check `disk` did not fail on a read-only file system, or on one without free inodes. An idle daemon has no failed write to report either.
- **Cause.** The check used only the free bytes of `statfs`.
- **Fix.** It also uses the read-only flag and the number of free inodes. On Windows it still knows only the free bytes.
- **Test.** `TestDoctorFailsOnAFileSystemThatTakesNoWrite`.
