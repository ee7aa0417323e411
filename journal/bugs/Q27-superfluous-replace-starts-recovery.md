# Q27: `--replace` started a recovery although it undid nothing

- **Found by** an independent tester (a model) of the fix of G21.
- **Symptom.** A station whose hardware had once been replaced got a new group with a superfluous `--replace`. It skipped and reported a command that was published during the installation.
- **Cause.** Every file for such a station that was made with the flag counted as an undone replacement.
- **Fix.** Only one that restores a key does, or an unchanged rerun with the flag, whose first file may be lost. The flag's help names the recovery.
- **Test.** The script `device_restored_key`.
