# S6: a damaged record at a witness repeated a command

**Found by** an independent tester (a model), in the data path.

**How it showed.** A wiped station got an acknowledged command again as attempt 1, or as attempt 2 if the witness repaired it first.

**Cause.** The witness listed from an index that lacked the damaged entry, and dated a repaired one by its repair.

**Fix.** The entry stays in the index ([V1](V1-S5-unreadable-successor.md)), and a repair keeps its arrival. That also keeps the retention window from moving back when the newest order is damaged.

**Test.** `TestWipedStationDoesNotRepeatCommandThatIsDamagedAtItsWitness`, `TestDamageToTheNewestOrderDoesNotMoveTheWindowBack`.

**Cost.** The recovery of that station can last until the witness has repaired the record.
