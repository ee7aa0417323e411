# U2: starts without a link hid a disk image

**Found by.** An independent tester (a model) of the recovery fixes.

**Symptom.** A restored station started once before its link was up, and then repeated a command as a first attempt.

**Cause.** Each start raised the count, and statements were compared with the latest count.

**Fix.** The disk keeps the count of its last finished comparison, and the ID and highest count of each run since. A statement outside that history is from another disk. Not counting such starts was rejected: handouts, and a witness that lacks the statement, raise the count too.

**Test.** `TestStartsWithoutALinkDoNotHideADiskImage`; `TestStatementsOfUncomparedRunsStartNoRecovery` checks the converse.

**Cost and limits.** One more write for each start. After 256 runs without a comparison, further ones share an ID, so an image taken then has only the count as its evidence.
