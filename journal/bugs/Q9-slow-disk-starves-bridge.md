# Q9: on a slow disk, a retaining bridge forwarded nothing

- **Found by** an independent tester (a model) of the consumer fixes.
- **Symptom.** With syncs of 4 s, a command was not forwarded within 90 s.
- **Cause.** The bridge ended each poll with a deadline, and the client abandoned the handout 5 s later.
- **Fix.** `Consumer.PollNext` lets the daemon end the wait (`wait_s`), so no timer competes with a handout.
- **Other attempts and options.** A longer grace period would only move the limit.
- **Test.** `TestRetainingBridgeWaitsForSlowHandout`. It fails without the fix.
- **Cost.** A repair can be up to 1 s later.
