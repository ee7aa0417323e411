# J31: a gateway that has just returned delays its site's orders after a retirement

**Found by.** An independent tester (a model) of the second storage fixes, on real processes.

**Symptom.** In the fleet of M26, the gateway restarted 25 s before the retirement. The seven stations behind it got small orders after 37 to 66 s, and after 14 s without the restart.

**Cause.** `beginPageWait` sets no timeout within 40 s of a start or an outage, because the retirement may be older than the peer's links (M5).
It does so even if the head comparison had ended before the rotation existed.

**Fix.** The timeout also applies once the witnesses have confirmed the adopted head, every linked witness has stated its head, and no link claims another (`hasCurrentChain`).
A link that opens with another head withdraws that, since the witnesses that answered first may have missed the retirement too.

**Tests.** `TestRetirementDelaysNoOrderBehindARestartedGateway` withholds the gateway's pages for a minute, and fails without the fix.
`TestPeerThatStaleWitnessesConfirmedGivesAnExcludedCertificateNoOrder` fails without the withdrawal.

**Cost.** Such a peer counts as online for M5. That includes one whose witnesses and neighbors had all missed the retirement (M24), and then pass it on over links that are already open.
A retirement that comes before the confirmation, or with a new link, still has no timeout: the peer cannot tell it from an old one, for which M5 forbids a timeout.
