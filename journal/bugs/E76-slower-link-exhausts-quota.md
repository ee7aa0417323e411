# E76: a link that became slower while its station was off exhausts the only neighbor's quota

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** A station had measured 50 Mbit/s, and returned on 2 Mbit/s. It had 16 of 20 orders of 60 kB after 125 s.

**Cause.** It requested at the old rate, and the neighbor charged 2.1 MB against a quota of 1.78 MB within 3 s. Why so much was charged that never reached the link was not traced.

**Fix.** That of [J63](J63-repeated-requests-exhaust-quota.md), which renews the quota of a stalled catch-up. The tester's script then completed in 4 of 4 runs; it had stalled in 2 of 2.

**Test.** `TestCatchUpWithManyRepeatedRequestsFitsTheQuota` shows the exhausted quota, with loss as its trigger. No test of the project has this trigger.

**Cost.** Such a catch-up uses the hour's renewal.
