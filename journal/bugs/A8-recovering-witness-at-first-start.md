# A8: a new station doubted early drafts for good

**Found by.** An independent tester (a model) of the core, on real processes.

**Symptom.** The only witness that answered a station's first start was recovering. Much later, the station skipped a new command that had been drafted before that start, and that it caught up on.

**Cause.** The inconclusive answer was final, and the command might have run on another copy of the enrollment directory.

**Fix.** The station asks that witness about the command, and a verdict that it came live and later makes it a first attempt.

**Test.** `TestNewStationAsksAgainIfOnlyARecoveringWitnessAnswered` fails without the fix.

**Cost and limits.** Such a command waits for a round trip, or up to 20 s. After a reboot of the station, only its wall clock gives the age of its log, so the witness may not prove the command new (K4).
The first version of the test had no boot ID, and showed that. Not tried: replacing the answer as soon as the witness has recovered, which would cover reboots too.
