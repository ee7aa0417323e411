# U72: a large order in a half-open connection delayed other orders

- **Found by** an independent tester (a model) of the MQTT fixes.
- **Symptom.** The bridge reconnected after 46 s instead of 10, and a command of another subject expired.
- **Cause.** The longer timeout of B76 also applied to a connection that was dead before the order.
- **Fix.** A ping precedes a setpoint of over 1,000 bytes and the read of retained orders, as it does every command. The command then arrived after 9 s.
- **Option rejected, by reasoning.** A timeout on TCP progress sees nothing behind a proxy, which acknowledges the bytes.
- **Test.** `TestLargeOrderEntersNoDeadConnection`.
- **Cost.** A round trip for each such setpoint. B76 has the cost for a path that dies during the transfer.
