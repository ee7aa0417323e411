# A handler's descendant outlives its killed bridge and reaper (open)

**Found by** an earlier round of tests. See the README's known issues.

**Cause.** Without a delegated cgroup, only an inherited mark ties an orphan to its attempt, and `sudo` can reset that.

**Why no further attempt was made.** The other inherited attributes that the bridge can read are too narrow to identify it: `coredump_filter` has 9 bits, so it would kill unrelated processes.
Refusing to start without a cgroup or a service manager would stop installations that work.

**Test.** `TestDescendantOfHandlerEndsBeforeNextOrderOfItsSubject` expects the failure. It now requires success where the bridge has a delegated cgroup, and used to allow either result.
