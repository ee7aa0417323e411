# Q72: the upgrade took an expired setpoint for a joined group

- **Found by** an independent tester (a model) of the delivery and witness fixes, as a lead, and then shown on real processes. Without the expiry it passed.
- **Symptom.** Under the second release, the first setpoint of a group expired unread, and a later one failed finally. The upgrade alone ran the failed one again.
- **Cause.** Any passed setpoint counted as a sign that its group was joined later, and a join reopens each of the group's setpoints that is not applied.
- **Fix.** A setpoint that can expire is no such sign. The upgrade reopens only that setpoint.
- **Tests.** `TestUpgradeTakesNoExpiredSetpointForAJoinedGroup` fails without the fix. `TestUpgradeReopensExpiringSetpointOfJoinedGroup` guards a real join.
- **Limit.** A passed setpoint without an expiry still counts as a join, which retries the group's failed setpoints as any change of groups does.
