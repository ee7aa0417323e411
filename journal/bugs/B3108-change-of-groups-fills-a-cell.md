# A change of groups in a radio cell delays an unrelated command

**Found** by an independent tester (a model), on real processes. 29166018 took 16 s.

**Symptom.** After 20 stations at 9.6 kbit/s had changed their group, a new command took up to 115 s. Other orders of the same size gave 13 s.

**Cause.** Not traced. A new certificate closes every link, and since B1102 and B2712 each station also fetches the heads of a majority of the witnesses.

**Open.** No fix was tried. `TestChangeOfGroupsInACellDelaysNoCommand` is the expected failure, with 41 s in the simulation.
