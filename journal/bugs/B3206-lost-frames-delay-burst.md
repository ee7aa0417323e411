# Lost RTU frames made a burst late

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A line lost every 20th request. The last write of 50 setpoints took 39 to 52 s.

**Cause.** That of [B3205](B3205-silent-registers-pause-their-unit.md): each lost frame cost two timeouts and a pause of 3 to 6.

**Fix.** The barrier replaces the pause. A read with an ambiguous reply waits for a second one only as long as the first took, since the barrier covers a later one. On real processes, the sheets took 10 and 12 s.

**Test.** `TestLostFrameCostsOneTimeout`.

**Cost.** See B3205.
