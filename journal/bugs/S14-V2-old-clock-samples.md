# S14, V2: old samples of the witnesses' clocks decided about expiry

**Found by** two independent testers (models), of the data path (S14) and of the design (V2).

**Symptom.** A witness booted with a wrong clock, which was soon set. Its station executed expired commands (S14), and with two such witnesses also skipped valid ones (V2).

**Cause.** Only a timer replaced a sample: after an hour, or after a day if any majority agreed, even against the device's own clock.

**Fix.** A witness starts a new run of checkpoints at each restart and clock step. A station whose sample is older than that run asks again (`HandleWitnessRun`). It also asks after an outage,
when an order that can expire meets samples that disagree with its own clock, and when an issue time is over 5 minutes ahead of the clocks. The last case asks until three
clocks agree, so it also reveals a station and one witness that are slow alike. Up to four witnesses are asked, so that three right clocks can outvote two wrong ones.

**Tests.** `TestCorrectedWitnessClocksAreAskedAgain`, and the case "two of four clocks slow" of `TestPostdatedOrderIsRefusedByMostClocksOnly`.

**Cost.** One more time request from each station that had sampled a witness, after that witness restarts. A station and its one sampled witness that are fast alike, within 5 s, are still believed.
