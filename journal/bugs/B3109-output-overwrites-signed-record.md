# `--out` of three commands overwrote a signed record or the chain

**Found** by an independent tester (a model). 29166018 has it too.

**Cause.** The guard of B1905 was only in the path of the drafting commands, and not in that of `chain export`, `rotation confirm` or `device enroll`.

**Fix.** The function that writes all other output files refuses a record, and a chain unless it writes a chain. `device enroll` checks the same.

**Test.** The scripts `audit_retired_key` and `device`.

**Cost.** None.
