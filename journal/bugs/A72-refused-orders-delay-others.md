# A72: each refused order delayed all later ones by 5 s

- **Found by** an independent tester (a model) of the MQTT and delivery fixes.
- **Symptom.** Mosquitto with `max_queued_messages 0` refused 15 setpoints, and disconnected after each. A permitted command with a lifetime of 40 s expired behind them.
- **Cause.** The reconnection delay doubled after each refusal, although the broker was reachable.
- **Fix.** A connection that ends after a refusal resets the delay to 100 ms. In the tester's case, the command now arrives after 5 s.
- **Test.** `TestManyRefusedSubjectsDoNotStallACommand`.
- **Cost.** Such a broker gets up to 10 connections a second while refused orders are due. Each of them still delays later orders by one reconnection.
