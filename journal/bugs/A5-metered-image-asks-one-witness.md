# A5: a metered station's image repeated a command without asking a quorum

**Found by.** An independent tester (a model) of the core, on real processes.

**Symptom.** The image held an unread command. With four witnesses in reach, 5 of 24 stations ran it again as a first attempt.

**Cause.** A slow or metered device asked one witness, and a quorum only for a command that arrived within the wait after its start. A command of its log, or of a later catch-up, merely waited for the timeout.

**Fix.** It also asks a quorum if its log has a command for it that may not have expired. A caught-up command from before the start renews the wait, once. With the fix, all 24 stations detected the image and none repeated the command.

**Tests.** `TestMeteredStationSeeksAQuorumForACommandInItsLog` and `TestMeteredImageAsksAQuorumBeforeALateCommand` fail without the fix. The first asserts the search, not the action:
in the test fleets that were tried, the station met an informed witness for other reasons, so the command did not repeat even without the fix.

**Cost.** Up to two more handshakes after such a start. Such a command waits for them, or 10 to 20 s.
