# C6: one wrong clock decided an MQTT message's expiry

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** With a clock 2 hours off, the broker dropped a valid command or delivered an expired one.
- **Cause.** The bridge subtracted its own clock from `expires_at`.
- **Fix.** `next` states `expires_in_s` by the clocks that decide on expiry, and the bridge counts down from it on the monotonic clock. The device's clock
  counts only if too few clocks have answered.
- **Test.** `TestDeliveryStatesRemainingLifetimeByWitnessClocks` and `TestMessageExpiryIgnoresWrongDeviceClock`. Each fails with its half of the fix removed.
- **Cost.** One more field.
