# A recovering slow station reported skipped commands late

**Found by.** The slow-link schedules of the simulator.

**Symptom.** Commands were in the log in time, and their skip was reported up to a minute later. More seeds missed other deadlines too.

**Cause.** The second inquiry about a recent command (K8) went to every witness and waited for all verdicts, although one verdict "old" decides. In each of four traces, one witness had answered within 10 s, and another stayed silent.

**Fix.** That verdict ends the inquiry, and further witnesses are asked only as the first stays silent. Simulated, with `quorumcast-lab faults --slow-links --seed 70000 --count 400`:

| Code | Failing seeds | Missed deadlines | Printed misses that were in the log in time |
|---|---|---|---|
| Before | 43 | 94 | 20 |
| One verdict ends it (with the fixes of U2 and U3) | 32 | 62 | 3 |
| Also one witness at a time (chosen) | 25 | 36 | 0 |
| No second inquiry, which revives K8 | 28 | 40 | 0 |

Any change reshuffles the losses, so the last two rows do not differ. Limiting the doubt to the age of the link was rejected by reading: the end of a handshake can wait in the same queue as the request.

**Test.** `TestOneVerdictEndsTheInquiryAboutAnOldCommand`.

**Cost and limits.** A new command that a delayed request made look old needs its verdicts one after another. If the only witness that calls a command old is silent, its skip is still reported after the timeout.
