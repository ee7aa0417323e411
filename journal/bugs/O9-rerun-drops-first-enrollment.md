# O9: a rerun of enrollment kept a new network from starting

**Found by** an independent tester (a model) of backup, restore, upgrade and enrollment.

**Symptom.** After a second `device enroll --from`, new devices waited for a quorum of witnesses as spares do.

**Cause.** Only the run that added a roster row wrote `first_enrollment`, and a rerun replaced its files.

**Fix.** A file that replaces the first enrollment of the same key stays one. Deriving the flag from the roster was rejected, because the roster cannot know whether the device has run since.

**Test.** The script `device_rerun`.

**Cost.** A rerun reads each earlier file. One into another directory still writes files without the flag.
