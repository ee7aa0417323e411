# K64: a device that was wiped twice in an hour waited for its quota

- **Found by** the project's own tests. An independent tester (a model) reproduced it among the known bugs.
- **Symptom.** The second catch-up had 2 to 20 of 60 orders after 150 s.
- **Cause.** The quota of 1.25 copies of the log outlasts a reconnection, and refills in an hour.
- **Fix.** A reconnection renews the quota, once an hour.
- **Test.** `TestSecondCatchUpInAnHourFitsTheQuota`, which fails without the fix. `TestReconnectingDoesNotResetTheQuota` asserted the bug; its limits now apply from the renewal on.
- **Cost.** A leech can draw twice as much.
- **Open.** A third wipe in the hour still waits. `TestThirdCatchUpInAnHourFitsTheQuota` is the expected failure.

## Why it stays open

Proof: a leech can run the honest program and delete its log after each catch-up. It then sends exactly the packets of a station that loses its disk that often.
`TestReconnectingDoesNotResetTheQuota` is such a leech, and demands that its third copy in an hour is refused; the test above demands that it is served.
No server can satisfy both, and allowing N copies moves the conflict to copy N+1. Without any quota, each enrolled identity could keep its neighbors' uplinks full.
