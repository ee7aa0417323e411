# E51: a restore turned a reversed setpoint back into `applied`

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** "Close" was applied, a backup was taken, and the earlier command "open" arrived late and ran. After the restore, `coverage --applied` passed for "close" with the gate open.
- **Cause.** Only a handout recorded a reversal, and the restored consumer skips that command as recovered.
- **Fix.** That skip records one too, if the later order's result is from before the restore. Reports derive it while the consumer is down.
  The extended model also showed that a stale record could name a setpoint that a crash had only reserved, and so hide the order that was really reversed. Such a record is now replaced.
- **Tests.** `TestRestoreHidesNoReversalByACommandOfTheLostDisk`, and `checkLostReversal` of `TestActuatorEndsAtOrderInForceUnderRandomHistories`.
- **Cost.** The report also appears if that command never ran, as in [Q53](Q53-unrun-command-is-reported-as-reversed.md). While a restored consumer is down, each report assesses its unread commands.
