# The MQTT bridge published a command that was cancelled while it waited for the broker

**Found by** a review of the code (by a model).

**Symptom.** A ping and a deletion precede a command, and can take 10 s each. Only the expiry was checked after them.

**Cause.** The bridge had its own, partial check.

**Fix.** It makes the [one check of a handout](../one-check-of-a-handout.md) while it holds the connection, so that not even a periodic ping comes between that and the message.

**Test.** `TestMessageIsConfirmedAfterItsLastWait`.

**Cost.** One local request for a message that has waited over 100 ms, and for each repeated setpoint.
