# The example subscriber exited if its database was locked

**Found by** an independent tester (a model) of the bridges.

**Symptom.** An exclusive lock of over 5 s ended it, and its command was lost.

**Cause.** The first query was outside the handler of that error.

**Fix.** The whole message is one transaction. After a failure the subscriber keeps the message, and tries again.

**Test.** `TestExampleSubscriberKeepsACommandWhileItsDatabaseIsLocked`.

**Cost.** None.
