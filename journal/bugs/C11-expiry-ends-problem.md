# C11: a dead consumer's station became healthy when its command expired

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** `consumer_dead` ended, and no problem replaced it.
- **Cause.** Only a request of the consumer recorded a skip.
- **Fix.** The status applies the consumer's own decision to its unread entries. A lapsed one keeps it dead, is listed as skipped, and can be dismissed.
- **Test.** `TestExpiryOfUnreadCommandEndsNoProblem`. It fails at f9d45ab.
- **Cost.** `status` assesses up to 1,000 unread entries, and all of the last 24 hours, instead of one.
