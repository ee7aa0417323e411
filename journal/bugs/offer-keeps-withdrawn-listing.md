# A withholding neighbor's offer kept an order from being listed again

**Found by** the developers, when another change altered the timing of `TestLyingNeighborCostsNoDeadlineNearThePromisedRate`.

**Symptom.** The last five orders of a slow catch-up came one every 10 s, and the last after 123 s (simulated).

**Cause.** A full downlink made the honest lister seem silent, so its listings were withdrawn. An order that a hostile neighbor had also offered stayed listed, with that neighbor as its only holder.
Comparisons counted it as known until twelve requests had failed.

**Fix.** An unverified order stops being listed with its last lister.

**Wrong guess.** More attempts at a lister with proven listings changed nothing.

**Test.** That test, on seed 3. Beside a neighbor that only withholds, 2 of 40 seeds took over 2 minutes without the fix, and none with it; the slowest took 114 s.
