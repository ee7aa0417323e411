# C15: `--start-at-end` ignored the current orders after a lost disk

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** The actuator stayed at the superseded order, and the station was healthy.
- **Cause.** A consumer whose state was lost counted as new.
- **Fix.** Nothing on the device tells the two apart. So until the daemon has run for 24 hours in an epoch that did not begin with `never-run`, the option makes
  the log's orders `recovered`: setpoints are handed out, and commands are skipped and reported.
- **Test.** `TestStartAtEndIgnoresNoCurrentOrderAfterLostDisk`. Its first half fails at f9d45ab.
- **Cost.** A really new consumer gets the current setpoints in that time. A lost one that stays down for longer still counts as new.
- **After 24 hours.** The ignored current setpoints are now reported skips, unless the name was deleted in this epoch (`TestStartAtEndReportsCurrentOrdersLongAfterLostDisk`).
  So a really new consumer on such a device needs a dismissal.

## Why it stays open

Proof: a consumer whose state was lost and a new one send the same request to the same disk. The first is owed the current setpoints, and the second has asked not to get them.
`TestLostConsumerGetsCurrentOrderAfterReopeningPeriod` is the expected failure.
