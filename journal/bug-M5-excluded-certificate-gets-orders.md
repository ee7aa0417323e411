# M5: a returning station gave orders to an excluded certificate

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** On a slow link, the orders overtook the page of the retirement.

**Cause.** A link that was open when the rotation arrived counted as older than the retirement.

**Fix.** While the page that must list a certificate is missing, its open link may supply orders, but the peer sends it no offer, envelope, piece, header or listing. There is no timeout.
When the page arrives, the peer closes the link or reconciles with it.

**Wrong guess.** The first fix closed such links, only at a peer that had just returned, and not those of witnesses. It assumed that withholding needs a timeout, or would stop the fleet.
Only the sender needs the page, and each neighbor holds its own. That special case is gone.

**Test.** `TestOnlinePeerGivesAnExcludedCertificateNoOrder`, which fails without the fix, `TestReturningPeerGivesAnExcludedCertificateNoOrder` and `TestListedNeighborGetsWithheldOrdersOnceItsPageArrives`.

**Cost.** Right after a retirement, an order waits at each hop for one page of 4 to 32 KiB.
