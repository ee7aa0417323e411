# U73: a bridge that cannot read a topic reverts a newer setpoint at the upgrade

- **Found by** an independent tester (a model) of the MQTT fixes.
- **Symptom.** T43 remained if the access list let the bridge only write the orders, or if three connections ended during the read.
- **Cause.** A topic without a marker that was not read counted as empty, and a suspected refusal of the read lasted as long as the process.
- **Fix.** Partial. During a suspected refusal, a station that is not synchronized repeats no setpoint whose topic has no marker. The read is tried again after each stable connection. The upgrade step names the read access.
- **Tests.** `TestUpgradeOfALaggingBridgeRevertsNoSetpointAfterResetsDuringItsRead`. `TestUpgradeOfALaggingBridgeWithoutReadAccessRevertsNoSetpoint` is an expected failure.
- **Cost.** If a broker refuses the read by disconnecting and has lost its state, a station restores its setpoints only once it is synchronized.

## Why it stays open

Proof: Mosquitto grants a subscription without read access, and withholds the messages. A broker that hides the newer order of an earlier release and one that has lost its state then give the same answers.
At a station that is cut off, the first forbids a repetition, and the second needs one. The same holds for a deletion: the unread topic has either another station's newer order, or a setpoint that must not stay.
