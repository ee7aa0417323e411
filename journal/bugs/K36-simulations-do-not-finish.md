# K36: some simulations did not finish

- **Found by** the developers (models), in sweeps of [random fleets](../random-fleets.md).
- **Cause.** Fleet 30015 is expensive, and does not hang. At a9935ea it finishes in 39 minutes of CPU time, with no violation and 62 misses, all on slow links.
  It has 4,233 peers, of which 451 lie. At a tenth of that size, `Transfer.schedule` takes 35% of the time, half of it to request headers.
- **State.** Nothing was changed. The other five seeds and the stopped machine were not examined.
