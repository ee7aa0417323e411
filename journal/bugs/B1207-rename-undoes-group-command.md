# A rename, a filter or a new disk around a change of groups undid a command (B1207, B1701, B1702, R370)

**Found** by an independent tester (a model) on real processes of 29166018, and by a reviewer (a model) with tests. The equipment went open, close, open.

**Cause.** A floor was raised only if the same name evaluated the subject after the change, and it bound only an actuator with a fence of its own.

**Fix.** Each group command is recorded for the device with its handout, and a floor needs no fence.

**Test.** `TestDeletedNameAndChangeOfGroupsUndoNoCommand`, `TestNarrowedFilterAndChangeOfGroupsUndoNoCommand`, `TestWidenedFilterRunsNoSetpointBelowAFloor`, `TestSetpointOfANewGroupUndoesNoCommandOfTheFormerOne`.

**Cost.** 52 bytes in the commit of each group command, and 23 in the token for each such subject. A disk that is lost before the next registration still lacks the floor.
