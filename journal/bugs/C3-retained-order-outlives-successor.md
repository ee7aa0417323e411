# C3: a retained order outlived its expired successor

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** New subscribers got a superseded order if its successor had expired unforwarded.
- **Cause.** The bridge deleted a retained message only after a failed publication, and never learned of a skip.
- **Fix.** The comparison of C13 replaces that special case, and runs every 2 s. It also covers a pin and an overdue successor.
- **Test.** `TestRetainedOrderIsDeletedIfItsSuccessorIsSkipped`. It fails at f9d45ab.
- **Cost.** An idle bridge with `--retain` makes two local requests every 2 s. The daemon scans its log only after a change.
