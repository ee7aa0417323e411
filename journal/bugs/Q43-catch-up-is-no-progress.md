# Q43: `recovery close` did not count a catch-up as progress

- **Found by** a developer (a model), by reading. It was not run on real processes.
- **Symptom.** Two minutes after the last listing, the command discarded the witnesses' answers although their orders were still arriving.
- **Cause.** `recovery.fetchedAt` was never set when an order arrived.
- **Fix.** It is set for each order of a catch-up.
- **Test.** `TestCatchUpCountsAsProgressOfTheRecovery`.
- **Cost.** None known.
