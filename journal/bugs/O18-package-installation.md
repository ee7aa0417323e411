# O18: the package failed beside an existing group, and a reinstallation stayed off in silence

- **Found by** an independent tester (a model) of backup, restore and upgrade, as a lead.
- **Symptom.** `postinst` exited with 9 if the group `quorumcast` existed without the user. After a removal and a reinstallation, the unit was disabled and nothing said so.
- **Cause.** `useradd --user-group` refuses an existing group. The step that enables the unit was printed only without a previous version.
- **Fix.** The group and the user are created separately. The step is printed whenever the unit is not enabled.
- **Test.** `TestPostinstCreatesTheAccountAndNamesADisabledUnit`, with mock commands. The real `useradd --prefix` gave the same two exit statuses.
