# B1043, B1049: a starved source discards its responses, and stays behind

- **Found by** the developers (models), in a test under CPU pressure and in `compare-burst` on a disturbed host.
- **Symptom.** Bodies of 64 KiB took up to 30 s instead of 1. A publisher that is stopped for 100 ms and runs for 2 ms shows that on real processes.
- **Causes.** Between wired peers, a response lives for about 30 ms. Each time slice sent one burst of the pacers, and the rest had expired by the next.
  A disk read counted against that lifetime too, and a retry after 10 s found the order evicted from the cache, so it needed another read and encoding.
- **Fix.** Neither starvation nor a disk read counts against a response, and a late flush may run 50 ms ahead of the pacers. [starved-source.md](../starved-source.md#a-burst-at-a-starved-source) has the measurements.
- **Tests.** `TestStarvedPublisherKeepsUpWithABurst`, `TestDiskReadDoesNotCountAgainstTheLifetimeOfAResponse`.
- **Cost.** After a pause, a peer may send a burst of 50 ms of its uplink, and messages that are up to 5 s older than before.
- **Still open.** K63, in which the processors have too little time for the work. The targets of `compare-small`, `-large` and `-burst` on a quiet host (B1049) are not affected.
