# A short outage dropped all but the last command of a subject

**Found by** an independent tester (a model) of the bridges.

**Symptom.** With a PLC away for 3 s, two of three commands failed within milliseconds. Of two commands that a subscriber gave back, only the second was sent again.

**Cause.** Every failed order yielded to a higher command at once. And only the order at the cursor can be retried.

**Fix.** A failed command yields only once the higher one has waited for 10 s of the subject's consecutive failures, after one last attempt. Counting from the higher one's arrival alone would drop a command at its first failure behind a slow predecessor. Without the last attempt, the backoff of 1, 2, 4 and 8 s would drop it after an outage of 8 s. The subscriber keeps a message instead of giving it back: lowering the cursor for it would let a command follow its successor.

**Test.** `TestShortOutageDropsNoCommand`, `TestFailingCommandsDelayAHigherOneOnlyOnce`, `TestFailingCommandLetsNoHigherOneExpire` and `TestExampleSubscriberKeepsQueuedOrdersWhileTheyAreHeld`.

**Cost.** A command behind a failing one is 10 s and one attempt later. After a longer outage the lower commands are reported, and do not run.
