# One witness ended the wait of a join (B2708)

**Found** by an independent tester (a model), on real processes. A station in a partition with one witness of three joined a group, and ran a setpoint that a confirmed order of that group had superseded.

**Cause.** A join opens the latest fence again. At a station that has never lost its disk, that is the first fence, which needs one witness, or none without configured witnesses.

**Fix.** A change of groups stores `NeedsMajority` with the fence, which suspends those exceptions until the heads have passed. It is a flag of its own, since a new date of the fence clears `IsJoining`.

**Test.** `TestJoinOfAStationWithItsFirstDiskAwaitsAMajority`.

**Cost.** The last free bit of the fence's flags, which earlier releases ignore. A change of groups during a first start also makes that start's fence wait for a majority.
