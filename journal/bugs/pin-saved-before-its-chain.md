# A failing disk could record a pin before its chain

**Found by** an independent tester (a model) of the core, by reading.

**Symptom.** A crash between the two writes would clear the fork alarm and keep the false branch.

**Cause.** The pin replaced the alarm's write, which was still queued ahead of the chain, and each write encoded the state at its start.

**Fix.** The fork state is encoded when it is queued, and does not move ahead of a chain.

**Test.** `TestCrashDuringAPinNeverClearsTheAlarmOnTheFalseBranch`, which fails without the fix. It was not shown on real processes.
