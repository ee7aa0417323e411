# M26: after a retirement, a site behind one gateway got orders over a minute late

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** With a roster of 20,000 devices and links of 100 kbit/s, seven stations lacked confirmed orders after 100 s. Before the fix of M5, the worst delay was 13 to 15 s.

**Cause.** The fix of M5 sent a neighbor no order until the page of its certificate had arrived. Four things added up:

1. A slow gateway needs a page for each neighbor, which can take minutes.
2. The dropped offers were never repeated.
3. Digests still went out, so the neighbor requested the orders in vain and backed off from its only source.
4. An older defect: the scheduler serves no rotation over 7,552 bytes, so each hop waited 8 to 25 s for its timeout. It fetches smaller ones from two links at once.

**Fix.** The wait ends 10 s after the rotation, unless the peer has just returned. The waits of successive hops overlap. Digests are withheld too, and the end of the wait repeats the offers and the digest.
A flag in the head marks a rotation over 2,560 bytes, which is then requested directly. Earlier releases ignore the flag.

**Options.** Worst delay in the tester's case, on real processes, one run each:

| Change | No loss | 20% loss |
|---|---|---|
| repeated offers | 106 s | over 100 s |
| and a direct request for the rotation | 96 s | 67 s |
| repeated offers and the timeout | 16 s | 15 s |
| all three | 14 s | 11 s |

In a simulated site, withheld digests cut a returning peer's delay after a late page from up to 38 s to 2 s. At 25 kbit/s and 20% loss, the direct request cut the worst delay from over 200 s to 29 s.

**Wrong guesses.** Pausing the prefetch during the wait, and a higher priority for needed pages, gained nothing in simulations. Repeated offers alone sufficed there at 100 kbit/s, but not on real processes.

**Test.** `TestRetirementDelaysNoOrderBehindASlowGateway`, `TestRetirementWithoutPagesDelaysNoOrderOverSeveralHops` and `TestReturningPeerServesAListedNeighborOnceItsPageArrives`.

**Cost.** M5 is open again for a peer that was online and whose page takes over 10 s.
