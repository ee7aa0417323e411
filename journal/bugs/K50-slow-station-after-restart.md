# K50: slow stations are late just after a restart

- **Found by** the promise check; see [promise-check-slow.md](../promise-check-slow.md), which has the earlier attempts.
- **Symptom.** At a9935ea, 20 NB-IoT stations that restart in a burst miss 0, 24, 0 and 9 deadlines of bodies on 4 seeds (simulated).
- **Cause.** In one trace, the first offers came 7.5 s after the start. They had spent 2 to 4 s on the path, so two bodies from just before the start seemed live.
  Those took about 10 s of the downlink ahead of bodies that were due sooner. Small orders that are late after a restart were not traced.
- **Tried without success.** Treating every body that seems older than the start as catch-up: 266 misses on 32 seeds instead of 235.
  An offer's age omits its delay, and the youngest claim must count, or a hostile neighbor could postpone an order.
- **Failing neighbors.** In seed 4 of `TestConnectedSlowPeersMissNoDeadline`, five orders of 4 KiB come within 21 s, and the UHF station's pusher and other sources stop meanwhile.
  Requests to them leave its downlink idle for a quarter of the time, and the last body is about 4 s late. Whether that happens changes with any timing, so the test reports a late large order
  on a slow link as this bug. Every other miss still fails it.
- **Small orders** were later traced, and most of their misses removed: see [slow-restarts.md](../slow-restarts.md).
- **State.** Open.
- **Test.** `TestSlowStationMeetsDeadlinesJustAfterARestart`.

## Review of the changed test

An independent reviewer (a model) ran the strict form of `TestConnectedSlowPeersMissNoDeadline` (simulated). Its six seeds pass at f9d45ab and 631e980, and seed 4 fails at d4d9c33.
One large order is late in 1 of 131 seeds at f9d45ab, 0 of 105 at 631e980 and 1 of 103 at d4d9c33. The bug is therefore old, and these counts show no rise.
The excuse was too wide: it allowed any number of late large orders by any delay. It now allows one in all six seeds, at most 10 s late.

## Why it stays open

Failed attempt: the change above made it worse. Sending a slow peer's counter only once after a start saved 4% of its uplink, but 8.3% of 711 slow-link schedules still had a miss, against 8.4% (simulated).
[The cost of the fixes](../cost-of-the-fixes.md#simulated) has what else those schedules showed.

A [later review](../review-of-changed-tests.md#second-review) restored the strict form of the test that had been eased for this bug.
