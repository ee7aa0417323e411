# F42: the upgrade gave a `start_at_end` consumer the setpoints that it was told to ignore

- **Found by** an independent tester (a model) of the delivery and witness fixes.
- **Symptom.** Under the second release, a south station's consumer missed one south setpoint, which expired. The upgrade alone handed it a south setpoint from before its creation.
- **Cause.** The upgrade infers the earlier groups, and took the passed setpoint for a sign that south was joined later. Since the fix of [E48](E48-upgrade-omits-joined-setpoint.md),
  later handouts do not refute that, and a change of groups reopens setpoints of any age.
- **Fix.** For such a consumer, the upgrade applies the inferred change at once, and reopens nothing before the first stored handout, which bounds the unrecorded position of its creation.
- **Test.** `TestUpgradeReopensNoSetpointFromBeforeStartAtEnd`.
- **Cost.** A real change of groups before the upgrade reopens nothing before that handout either ([Z5](Z5-group-change-during-upgrade.md)). Nor does such a consumer get
  the setpoints from before it that named the device, and that the first release ignored.
