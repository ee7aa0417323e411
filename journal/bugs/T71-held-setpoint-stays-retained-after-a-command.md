# T71: a held setpoint stayed retained although a command had followed it

- **Found by** CI, in `TestFailedSetpointIsDeletedOnlyAfterACommand`. With 12 runs in parallel, 15 of 288 subtests failed.
- **Symptom.** The station and its broker crash, and the broker returns with a setpoint from before a command. The bridge connects and forwards new orders, while each new subscription gets that setpoint.
- **Cause.** After a start, the station holds its orders until its witnesses have answered, so every subject was `pending`, and the bridge repaired none. The deletion came up to 2 s after the end of the hold. The test passed only if the hold ended before the bridge's first check.
- **Fix.** The deletion needs no witness, since the consumer's own state shows the command's handout. A `pending` subject now has `has_later_command`, and the bridge acts on it. A retained order that the station lacks stays protected by its marker.
- **Tests.** `TestSetpointThatACommandHasFollowedIsDeletedWhileItIsHeld` stops the witness, and failed in both runs without the fix. `TestHeldSetpointHasALaterCommandOnlyAfterItsHandout`.
- **Cost.** One search of the subject's orders for each `pending` subject that has a command.
- **Also fixed, in the tests.** A broker's port was in use in 1 of 240 runs under load. `reserveTCPPort` keeps it from other sockets. That alone failed once more, so it also waits for the end of its listener, which another test's child shares until its exec. `TestMQTTBridgeLosesNothingWhileBrokerOrDaemonIsDown` waits until the bridge has noticed the broker's end.
