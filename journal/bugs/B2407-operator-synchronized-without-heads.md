# A new operator's peer was `synchronized` without the old heads (B2407)

**Found** by an independent tester (a model), on real processes of 29166018, in 6 of 15 runs. On a link of 640 kbit/s the peer was `synchronized` for about 30 s with 3 of 43 orders. `rotation create` then sealed 3 without a warning.

**Cause.** `rotation create` trusted the count of missing orders. Why the peer was `synchronized` is not established: the tester suspects that fetched heads count as live orders, and the script's backdated orders may contribute.

**Fix.** `rotation create` refuses a peer that has witnesses but not all heads ([B2202](B2202-rotation-omits-old-heads.md)).

**Open.** The false `synchronized` is neither explained nor reproduced by a test.
