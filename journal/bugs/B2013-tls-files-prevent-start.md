# B2013: a half-finished renewal of TLS files prevented a start

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** A witness whose certificate and key did not match exited at its start, so stations with UDP lost it too.

**Cause.** The files were loaded outside the retried opening of the listener.

**Fix.** Loading them is part of that attempt, which is reported as `listen_failed` and repeated every second.

**Test.** `TestUnreadableTLSFilesAreReportedAndPreventNoStart`.

**Cost.** None.
