# U10, U14: a reused unit kept the consumers of its earlier station

**Found by.** An independent tester (a model) of the second recovery fixes.

**Symptom.** A spare never got the current setpoint, and `coverage` showed `applied`.

**Cause.** U10: only a differing `owner` removed the consumers, and the second release saves none. U14: their removal waited for a failing disk, and `ReadStates` returned them meanwhile.

**Fix.** `device install` removes the consumers when it ends the epoch of a store without an owner. Neither `ReadStates` nor the replacement of a damaged state directory takes a discarded consumer.

**Test.** `TestEndEpochRemovesTheConsumersOfAnUnknownOwner`, `TestAnotherOwnerInheritsNoConsumerOnAFullDisk`.

**Cost and limits.** Such a store also loses its consumers if only its certificate was lost. A plain copy over it still goes unnoticed (U4).
