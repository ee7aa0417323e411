# G50: a reissue after undoing a replacement made the old unit repeat the spare's command

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Between the undoing `device enroll --replace` and `device install`, the station was enrolled once more. No recovery started, and the unit ran the spare's command as attempt 1.
- **Cause.** Only the first file had `restored_key`. The roster did not record the undoing, and the enrolling machine cannot know which file gets installed.
- **Fix.** The roster's column `restoration_id` gets a random value at each undoing, and every later file for that key repeats it. `device install` starts a recovery if the directory has not installed that value.
  Files still have `restored_key`, which earlier releases read.
- **Rejected.** Copying the flag from the overwritten file misses another `--out`, and would start a recovery at every later reissue into that path. A counter would repeat after a lost roster.
- **Test.** The script `device_restored_key`.
- **Cost.** One roster column and one file. A unit has one needless recovery at its next reissue if an earlier release installed the undoing, or if its backup predates that.
  An undoing that an earlier release recorded has no identifier.
