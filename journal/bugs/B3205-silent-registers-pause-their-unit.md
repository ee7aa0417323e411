# Silent registers kept an RTU unit paused

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A unit did not answer for eight read-backs. Commands of 30 s for its working valves expired unwritten, or took up to 27 s.

**Cause.** The fix of [B1602](B1602-late-reply-confirms-stuck-valve.md). After a silent read, the next good reply could have been the missing one, so the unit was paused for 3 to 6 timeouts. A silent row often got the first request after that, and the cycle began again.

**Fix.** After such a reply, the read sends a [barrier](../own-modbus-transports.md#barriers) and repeats itself, without releasing the line. If the unit answers no barrier, the pause remains, and that read goes first after it. On real processes, the five commands took 0 to 2 s.

**Test.** `TestSilentRegistersHardlyDelayAWriteToTheirUnit` and `TestBarrierGivesNoReadTheReplyOfAnother`.

**Cost.** Two more requests after a missing reply. A unit that answers no barrier holds the line for up to two more timeouts, and is still paused.
