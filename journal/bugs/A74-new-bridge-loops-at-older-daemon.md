# A74: a new bridge repeated an order endlessly at a daemon of 631e980

- **Found by** an independent tester (a model) of the MQTT and delivery fixes.
- **Symptom.** An MQTT bridge with `--awaits-result=false` was upgraded before its daemon. It published its first order about 100 times a second, and no later one.
- **Cause.** `OpenConsumer` tested only for an endpoint that 631e980 has. That daemon refuses the field `marker` of an acknowledgement, and hands the order out again. `consumer exec` had the same mistake with the field `blocked`.
- **Fix.** `OpenConsumer` also sends an invalid acknowledgement with both fields, and refuses a daemon that does not know one of them.
- **Test.** `TestDaemonThatLacksAFieldOfAcknowledgementsIsRefused`.
- **Cost.** One more request in `OpenConsumer`. The check is not repeated if the daemon is downgraded under a running bridge.
