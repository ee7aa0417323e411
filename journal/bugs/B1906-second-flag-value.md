# A repeated flag dropped its first value

**Found by** an independent tester (a model).

**Symptom.** `propose --cancel A --cancel B` exited with 0, and A stayed in force.

**Cause.** The flag library keeps the last value. Only `--roster` had a guard.

**Fix.** That guard covers every flag that takes a value and is not repeatable.

**Test.** The script `order_ambiguous_input`.

**Cost.** A script can no longer override an earlier flag, except `--timeout`, which two earlier reproductions override.
