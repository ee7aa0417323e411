# K11: an expired order is executed if too few clocks answer

**Source:** `docs/integration.md` and `docs/protocol.md`, which state it as a limit.

**Symptom.** A station that reaches no witness hands an order out with `expiry_unknown`, although it may have expired.

**What changed.** Each order now has its own wait and its own attempt to reach the witnesses (S3), and samples outlast an outage. What remains is a station that has reached too few witnesses
since its start or its last clock step, still gets orders from a neighbor, and holds no order that was issued 5 minutes after the expiry.

**The report.** An independent reviewer (a model) showed that the handout raised no problem, and that `--raw` MQTT messages lacked the flag. If any known clock has reached the expiry, the consumer now saves the handout,
and the station reports `order_suspect`. That ends when the clocks agree that the order is still valid, or, within the same process, that it was valid at the handout. So a station with a fast clock
reports valid orders only while its witnesses are absent, or for 24 hours if it restarts and they return after the expiry. If every known clock is slow, nothing is reported.
Tests: `TestOrderThatAClockCallsExpiredIsReportedUntilItIsResolved`, `TestRawMessageStatesUnknownExpiry`.

## Why it stays open

Proof: take two stations that get the same valid-for-an-hour command from a neighbor, and whose clocks both show two hours after its issue time. At the first, the clock is right and the
command was delayed. At the second, the clock is two hours fast and the command is new. They have seen the same bytes at the same clock readings. The first must skip the command, and the second must
execute it within 30 s, because no single clock may refuse a current order and delivery must not depend on witnesses. `clock.trusted` lets the operator exclude the second case.

**Options rejected, by reasoning.** Asking the neighbors' clocks would let hostile neighbors, who may be all that a station has, expire every order at a station with a fast clock. Dropping a device's clock that is provably
slow would let one hostile witness expire orders alone. Waiting without a bound would stop every command while the witnesses are dead.

**Test.** `TestOrderIsHandedOutWithUnknownExpiryIfNoWitnessAnswers` shows the second station, and `TestExpiredOrderIsSkippedWithoutWitnesses`, an expected failure, the first.
