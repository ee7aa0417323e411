# L8: a new bridge ran the orders of an older daemon without acknowledging them

- **Found by** an independent tester (a model) of the witness fixes.
- **Symptom.** The handler ran, the result was refused, and a restart ran the setpoint again.
- **Cause.** The client used new fields without checking the daemon.
- **Fix.** `OpenConsumer` first requests an endpoint that came with those fields. Without it, it fails before it replaces the running process.
- **Other attempts and options.** Omitting the fields would silently lose the fixes that need them.
- **Test.** `TestOlderDaemonIsRefusedBeforeItsConsumerIsOpened`. It fails without the fix.
- **Cost.** One request for each opening. The daemon must be upgraded first.
