# M5: a returning station gave orders to an excluded certificate

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** On a slow link, the orders overtook the page of the retirement.

**Cause.** A link that was open when the rotation arrived counted as older than the retirement.

**Fix.** Within 40 s of its return, a peer closes the links whose page is missing. Their next handshake makes them provisional. Delaying the orders instead needs a timeout, after which they would leak.

**Test.** `TestReturningPeerGivesAnExcludedCertificateNoOrder`.

**Cost and limits.** One more handshake for each link. The links of witnesses stay open, as do all at a peer that was online for the retirement.
A station that cannot fetch its pages has no other neighbors. Behind the policer of the reproduction, its links to the witnesses timed out too, with and without this change.

The remaining case is a known issue, with the expected failure `TestOnlinePeerGivesAnExcludedCertificateNoOrder`.
