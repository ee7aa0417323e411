# O1, C2, H8: a restore blocked one subject

- **Found by** three independent testers (models): of the operator's tools, of the connectors and of recorded histories.
- **Symptom.** After the restore of a backup that was taken while a handler ran, that subject got no further order at a healthy station.
- **Cause.** `adaptState` kept `Running`. The live bridge had acknowledged that order long before, and never opened the consumer again.
- **Fix.** A new epoch of the log ends all attempts, as an opening does. The bridge itself keeps two handlers of a subject apart. From a lead: a bridge no
  longer exits if it acknowledges an order that the restored log lacks.
- **Other attempts and options.** Refusing the bridge's epoch was rejected, since it ends every consumer that has no service manager.
- **Test.** `TestOrderThatWasRunningInBackupBlocksNoSuccessor` and `TestBridgeContinuesIfRestoreRemovesItsRunningOrder`. They fail at f9d45ab.
- **Cost.** The setpoint that ran during the backup is repeated as attempt 2, if it is still current.
