# H24: a station that could not tell whether it lacked orders was healthy

**Found by** an independent tester (a model) of recorded histories, as a lead. It was reproduced on real processes.

**How it showed.** 75 s after all witnesses had stopped, a station with one neighbor had `healthy` true and no problem.

**Cause.** Only `synchronized`, the metrics and the receipts used the checkpoint's age.

**Fix.** The problem `not_current` starts when that age, or the uptime without any checkpoint, exceeds a minute. `doctor` and the dashboard keep their own warnings.

**Test.** `TestPeerWithoutARecentCheckpointIsNotHealthy`. A second reader saw it fail without the fix, and replaced the promise check's exemption of this problem by `checkNotCurrent`.
`TestStationsWithoutWitnessesReportNotCurrent` fails that rule with a build that never reports the problem, and with one that reports it after 20 s.

**Cost.** A station is unhealthy during a long outage of its witnesses, or a catch-up whose headers take over a minute.
