# X3: commands succeeded although their output was lost

**Found by** an independent tester (a model) of faults that users of other systems have reported.

**Symptom.** `device init` and `doctor` exited with 0 when standard output was a full disk.

**Cause.** Most commands ignored the result of each print.

**Fix.** `Execute` records the first write error for every command. A confirmation is not asked for after a review that was not shown.

**Test.** `TestLostOutputFailsTheCommand`.

**Cost.** A command can exit with 1 after it has done its work, which its message says.
