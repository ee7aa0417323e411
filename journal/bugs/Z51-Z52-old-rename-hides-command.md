# Z51, Z52: a setpoint undid a command that an earlier name had run before the upgrade

- **Found by** a developer (a model) who reviewed the fix of [E42](E42-upgrade-undoes-command.md). Both were shown on real processes; without the rename, both passed.
- **Symptom.** A station in north ran the command "close", which followed south's setpoint "open", and its consumer was renamed under the second release. It opened the gate and was healthy
  after a move to south that followed the upgrade (Z51, with `start_at_end`), or at the upgrade itself if it had already moved and the command was for north (Z52).
- **Cause.** The fix of E42 covered only the subjects that the upgrade reopens, and only the commands of groups that the new name's results show.
- **Fix.** It covers each subject with a setpoint, unless the consumer was handed the current one or has yet to read it. A command of another group counts if the consumer has reported it as skipped,
  another consumer was handed it, or a deleted name had passed it.
- **Tests.** `TestGroupChangeUndoesNoCommandOfANameFromBeforeTheUpgrade` and `TestUpgradeUndoesNoCommandOfAnEarlierNameAndGroup` fail without the fix.
  `TestUpgradeWithholdsNoSetpointForACommandThatNoConsumerGot` guards its limit.
- **Cost.** An old tombstone does not name the groups. So where a consumer was deleted before the upgrade, such a setpoint is skipped and reported even if the device never had the command's group.
