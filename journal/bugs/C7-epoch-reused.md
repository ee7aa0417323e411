# C7: two processes served one consumer after its deletion

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** Each command was forwarded twice.
- **Cause.** The epoch restarted at 1. A wipe or a restore lowered it too.
- **Fix.** The tombstones keep the highest epoch. After a lost disk, the next opening adds a random gap below 2^24.
- **Test.** `TestEpochIsNotReusedAfterDeletionRestoreOrWipe`. It fails at f9d45ab.
- **Cost.** An epoch no longer counts openings.
