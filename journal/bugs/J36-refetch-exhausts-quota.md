# J36: a new capped station's refetch exhausts the quota of its only source

**Found by.** An independent tester (a model) of the second storage fixes, on real processes.

**Symptom.** A station with a cap of 1 MiB fetched 50 setpoints of 60 kB from its gateway, and then got its consumer. Only 17 had run after 600 s, while `status` estimated under 1 s. 242c3a4 skips and reports such setpoints at once.

**Cause.** The catch-up has used 1 of the 1.25 logs that `computeQuota` allows in an hour, and the refetch needs most of another. J32 then discards the slow transfers. K64 meets the same quota.

**Fix.** A client that has asked for pruned orders ([Q29](Q29-pruned-setpoint-behind-capped-gateway.md)) gets the hourly renewal of a reconnection when its quota runs out.

**Failed attempt.** Renewing every exhausted quota doubled what the leeches of `TestSubscribedRelayDrawsOnlyItsQuotaFromALeaf` and `TestClientThatRequestsEverythingRepeatedlyIsBounded` drew.

**Test.** `TestRefetchAfterACatchUpFitsTheQuota`. With the tester's script, all 50 setpoints ran.

**Cost.** A leech can have the renewal without reconnecting; its hourly total is unchanged. A third copy of the log in an hour still waits (K64).

**Lead.** In 1 of the tester's 6 runs with that quota exhausted or nearly so, 8 new orders were still missing 131 s after an outage of 20 s. That has no test, and its cause is not established.
