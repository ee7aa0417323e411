# A3: a recovery awaited the generation of an abandoned branch

**Found by.** An independent tester (a model) of the core, on real processes.

**Symptom.** A pinned and wiped station reported `snapshot_open` for good, although its witnesses were pinned 10 s later.

**Cause.** A first page waits until the peer has its generation, and no other was requested meanwhile. The false branch was the longer one.

**Fix.** A page that has waited for 15 s is requested again.

**Test.** `TestSnapshotClosesAfterItsWitnessLeavesALongerBranch` fails without the fix.

**Cost.** One request and one first page every 15 s for each witness whose rotations the peer lacks.
