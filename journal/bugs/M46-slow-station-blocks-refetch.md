# M46: one slow station holds a gateway's whole share

**Found by** an independent tester (a model) of the refetch fixes, on real processes. It is a regression of [Q29](Q29-pruned-setpoint-behind-capped-gateway.md)'s fix.

**Symptom.** A station with 9.6 kbit/s needed 8 pruned setpoints. A fast station behind the same gateway waited 161 s for one of 5 bytes.

**Cause.** All neighbors shared one list, in which the stored orders of the slow station ranked first.

**Fix.** The share goes to the first order of each neighbor, then to the second of each, and so on. A neighbor that has taken an order goes behind those that wait.

**Not chosen.** A share for each neighbor, with at least one order, would let many neighbors exceed the cap.

**Test.** `TestSlowNeighborDoesNotKeepTheShareFromAnother`.

**Cost.** A displaced order may be downloaded twice. If the first orders of slow neighbors fill the share, another neighbor waits until one of them is taken.
