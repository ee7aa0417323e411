# J61: a catch-up right after a burst exhausts the quota of the only source

**Found by** a developer (a model) who reran the script of [J36](J36-refetch-exhausts-quota.md) on real processes. Its setup stalled in 4 of 7 runs.

**Symptom.** A new station with one neighbor started seconds after 50 orders of 60 kB were published. It stopped at 23 to 46 of them, with `successor_overdue`, and then got about 1 kB a second.
On a loaded machine, f9d45ab did so in 5 of 6 runs, and 631e980 in 2 of 6.

**Cause.** A relay fetches a body that is under about a minute old as a live one: with proofs, which add 13%, and with spare pieces. A new link has only 128 KiB of live credit,
so the source charged the rest to the catch-up quota of 1.25 logs. A build with counters showed the quota used up in each stalled run.

**Wrong guess.** `storage.max_mib` plays no part: a station without it stalled too.

**Fix.** A client whose live request for a fresh body is charged to its quota gets the hourly renewal of a reconnection when that quota runs out.
More live credit was not chosen, since it would put the backlog of each new link ahead of new orders. The catch-up of older orders has a similar stall, [J63](J63-repeated-requests-exhaust-quota.md).

**Test.** `TestCatchUpRightAfterABurstFitsTheQuota` gets 47 of 50 orders in 2 minutes without the fix. On real processes, 12 of 12 catch-ups completed, against 2 of 6 without the fix at the same time.

**Cost.** A leech can have the renewal without reconnecting; its hourly total is unchanged. Such a catch-up uses the hour's only renewal (K64).
