# A command expired behind a retry that had no slot

- **Found by** an independent tester (a model), in a review of the fixes.
- **Symptom.** Four stuck valves had running retries. A command of a working valve was refused once as busy. The next command of that valve expired unwritten after 30 s, and the older one then ran.
- **Cause.** A failed command yields only after a last attempt. That attempt had the priority of a retry, which `runningRetryLimit` held back.
- **Fix.** A retry for which a higher command waits has the priority of a new order. Yielding without the last attempt would instead drop a command that could have run.
- **Test.** `TestRunningRetriesHoldNoCommandBehindAFailedOne`.
- **Cost.** Such retries compete with new orders, for the 10 s of the wait.
