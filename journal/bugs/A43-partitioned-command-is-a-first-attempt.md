# A43: a command from a partition came again as a first attempt

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A command ran in a partition with one of three witnesses. The station was wiped and reached the other two first. After the partition it ran the command as `attempt` 1, although K3's known issue promised 2.
- **Cause.** A command that the answering witnesses lacked counted as new, even if it was issued before the log began and came by catch-up.
- **Fix.** The station asks its witnesses when such a command arrives. It is no first attempt if one has caught it up too, and none got it live and later.
- **Tests.** `TestCommandFromAPartitionIsNoFirstAttemptAfterAWipe`, and the two `TestCommandDraftedBeforeAWipe…` for a command that is really new.
- **Cost.** A command that was drafted before a wipe is skipped and reported by the bridges if the station and the witnesses that it asks all miss its broadcast. Without witnesses, it waits 20 s if the station alone does.
- **Failed attempts.** Demanding a favorable verdict caused [U46](U46-prepared-command-needs-witnesses.md). Treating a command of an earlier run like a caught-up one failed `TestUpgradeAfterARecoveryRepeatsAndSkipsNoCommand`: any restart skipped an unread command that was drafted before the last wipe.

## What remains

It is part of K3. In the tester's script, the wipe and the end of the partition both fall within 30 s of the publication, so the command is still broadcast, and it runs again. With a partition that is 20 s longer it does not.
A witness that gets it in that time cannot tell it from a new publication, except by the age that a neighbor claims, and a hostile one could then have every new command skipped.
It also runs again if the station restarts between the command's arrival and its handout, since the log does not hold how it came.
So it does if no witness that the station asks has it within the inquiry's 20 s.
