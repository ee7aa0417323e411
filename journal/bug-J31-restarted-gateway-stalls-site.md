# J31: a gateway that has just returned delays its site's orders after a retirement

**Found by.** An independent tester (a model) of the second storage fixes, on real processes.

**Symptom.** In the fleet of M26, the gateway restarted 25 s before the retirement. The seven stations behind it got small orders after 37 to 66 s, and after 14 s without the restart.

**Cause.** `beginPageWait` sets no timeout within 40 s of a start or an outage, because the retirement may be older than the peer's links (M5).
It does so even if the head comparison had ended before the rotation existed.

**Test.** `TestRetirementDelaysNoOrderBehindARestartedGateway` is the expected failure. It withholds the gateway's pages for a minute.
In four simulated seeds, the order took 66 to 72 s after an uptime of 25 s, and 17 to 23 s after one of 60 s. With no page withheld, the simulation met the deadline.

## Why it stays open

No fix has been attempted, and nothing shows that none exists. It was found too late for an independent test of a fix.

An untried idea: save the generation that the witnesses first confirmed, and set the timeout for any later retirement.
That relaxes the guard of M5: if the confirming witness had missed the retirement (M24), a returning peer would give orders to an excluded certificate after 10 s.
