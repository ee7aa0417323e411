# G10: a withdrawn batch was published with its correction

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a second `merge --split` into one directory, `publish DIR/*` ran both doses.

**Cause.** The split ignored the directory's other files.

**Fix.** It refuses a directory with any other visible file. Deleting them could destroy signed records.

**Test.** The script `merge_split`.

**Cost.** Each batch needs its own directory.
