# One silent register made the other rows of its unit unreadable

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Later rows were `unreadable` without being read, which hid their drift. An order with a long `settle` failed with the other row's error.

**Cause.** Two timeouts of one address counted as the failure of the whole unit, which every waiting read shared.

**Fix.** The connection remembers when each address last timed out. The failure of such an address is not shared with one that has answered, nor with one whose last try is 8 times as old. So the addresses of a dead unit take turns, and a unit that returns is found despite silent registers.

Without that factor, a dead unit with 20 rows cost 324 timeouts in 60 rounds (simulated). With it, the test allows 3 in a round.

**Test.** `TestSilentRegisterFailsNoReadOfAnother` and `TestDeadUnitCostsFewTimeoutsAndReturnsDespiteSilentRegisters`.

**Cost.** A dead unit with several rows costs up to about three timeouts in a round of rereads, where it cost one.
