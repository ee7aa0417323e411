# An abandoned Modbus write reached the PLC after its successor

**Found by** an independent tester (a model) who compared the code with the Modbus specifications.

**Symptom.** After an outage of the link, a valve opened 11 s after "close" had been applied.

**Cause.** The library closed its socket gracefully, so the kernel went on retransmitting.

**Fix.** The socket has `SO_LINGER` 0, which also holds when the process is killed, and on Linux `TCP_USER_TIMEOUT` for a paused one. That needed [own transports](../own-modbus-transports.md).

**Test.** `TestUnansweredWriteEndsWithAReset` and `TestKernelAbandonsTheWriteOfAKilledOrPausedBridge`.

**Cost.** Servers see resets. A write that has reached a gateway cannot be recalled.
