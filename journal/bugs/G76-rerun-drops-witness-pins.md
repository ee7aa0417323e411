# G76: a rerun of a sheet removes the witness pins from enrollment files

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** A rerun without `--witness-fingerprint` printed "2 unchanged". The data directory kept its pins, and the enrollment file lost them.

**Cause.** The new file took only `first_enrollment` from the one that it replaced.

**Fix.** It also takes the bootstrap addresses and the pins that the command omits, if the earlier file is for the same key.

**Test.** `device_rerun_settings.txtar`.

**Cost.** To remove a setting, delete the file before the rerun. That also drops `first_enrollment`.
