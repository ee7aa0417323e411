# L72: an enrollment file keeps the witness pins of another network

**Found by** an independent tester (a model) of the fix of [G76](G76-rerun-drops-witness-pins.md), which caused it, on real processes.

**Symptom.** A sheet was enrolled for a test network, and then for the real one with the same `--out`. The station pinned the test network's witness, and ran no order.

**Cause.** The new file compared only the device key with that of the file that it replaced.

**Fix.** Only a file of the same network passes on its settings. Like a data directory, it still keeps its pins when only `--bootstrap` changes, since witnesses can move.

**Test.** `device_rerun_settings.txtar`.

**Cost.** A rerun that omits a setting verifies the chain of each earlier file.
