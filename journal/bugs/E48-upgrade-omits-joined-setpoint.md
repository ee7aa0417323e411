# E48: the upgrade omitted the setpoints of a joined group once the station had run any order of it

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** Under the second release a station moved to south, and ran one new order of south. After the upgrade it was healthy without the standing setpoint of south.
- **Cause.** Any handout of a group counted as proof that the station had always had that group.
- **Fix.** Only a handout that precedes the group's first passed setpoint in the log counts. A station that left a group and joined it again is [Z5](Z5-group-change-during-upgrade.md).
- **Test.** `TestUpgradeReopensSetpointOfJoinedGroupDespiteALaterOrderOfThatGroup`.
- **Cost.** If a group's first order was skipped for a successor that is still missing, it is reopened, after the wait for the catch-up.
