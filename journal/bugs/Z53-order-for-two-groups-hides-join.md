# Z53: one order for two groups made the upgrade omit the setpoints of a joined group

- **Found by** a developer (a model) who reviewed the fix of [E48](E48-upgrade-omits-joined-setpoint.md). It was shown on real processes; with an order for north alone, it passed.
- **Symptom.** Under the second release, a station ran an order for north and south, and later moved from north to south. After the upgrade it was healthy without the standing setpoint of south.
- **Cause.** That handout counted as proof that the station had both groups.
- **Fix.** Only an order with one target shows that the device had a group whose setpoint it has passed.
- **Test.** `TestUpgradeReopensSetpointOfJoinedGroupDespiteAnOrderForBothGroups` fails without the fix.
- **Cost.** That of E48, also in a group whose earlier orders all had several targets.
