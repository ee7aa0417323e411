# K50: slow stations are late just after a restart

- **Found by** the promise check; see [promise-check-slow.md](promise-check-slow.md), which has the earlier attempts.
- **Symptom.** At a9935ea, 20 NB-IoT stations that restart in a burst miss 0, 24, 0 and 9 deadlines of bodies on 4 seeds (simulated).
- **Cause.** Handshakes and the backlog share a slow link with the new orders.
- **State.** Open.
- **Test.** `TestSlowStationMeetsDeadlinesJustAfterARestart`.
