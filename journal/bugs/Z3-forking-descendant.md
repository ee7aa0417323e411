# Z3: a forking process escaped its attempt

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** 27 to 32 of 60 tools that a background launcher started acted after the next order of their subject.

**Cause.** A process that forked and exited between the listing of `/proc` and its examination hid its child.

**Fix.** A search lists `/proc` again until no process is new. After 16 listings, `kill(-group, 0)` decides. That call alone would count zombies, which remain in a container without a reaper.

**Test.** `TestAttemptIncludesDescendantsThatForkAndExit`.

**Cost.** At least one more listing for each attempt.
