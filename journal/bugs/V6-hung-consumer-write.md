# V6: a hung write of a consumer's state left the station healthy

**Found by** an independent tester (a model), in the design review.

**How it showed.** A command did not reach the handler for 75 s, without any problem in `status`.

**Cause.** Only the writes of the disk writer were timed.

**Fix.** The store records when each state write began, whoever made it.

**Test.** `TestHungWriteOfAConsumerStateShowsInStatus`.

**Cost.** None known.
