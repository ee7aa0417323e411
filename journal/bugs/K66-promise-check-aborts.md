# K66: the promise check aborted about one run in 60

- **Found by** the promise check itself, in seeds 3022 and 3115.
- **Cause.** An order can be announced to the control room between its last status and `rotation create`, which then rightly refuses. The check treated that as a failed setup.
- **Fix.** It waits for synchronization again, as the error message advises, up to five times. Every other error still aborts, and no rule or deadline changed.
- **Test.** None of its own: the race depends on the timing of real processes.
