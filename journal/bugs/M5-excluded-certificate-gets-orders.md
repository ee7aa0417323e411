# M5: a returning station gave orders to an excluded certificate

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** On a slow link, the orders overtook the page of the retirement.

**Cause.** A link that was open when the rotation arrived counted as older than the retirement.

**Fix.** While the page that must list a certificate is missing, its open link may supply orders, but the peer sends it no offer, envelope, piece, header or listing. There is no timeout at a peer that has just returned. Elsewhere the wait ends after 10 s (M26).
When the page arrives, the peer closes the link or reconciles with it.

**Wrong guess.** The first fix closed such links, only at a peer that had just returned, and not those of witnesses. The second had no timeout at any peer, and caused M26.

**Test.** `TestOnlinePeerGivesAnExcludedCertificateNoOrder`, which fails without the fix, `TestReturningPeerGivesAnExcludedCertificateNoOrder` and `TestListedNeighborGetsWithheldOrdersOnceItsPageArrives`.

**Cost.** Right after a retirement, an order waits for one page of 4 to 32 KiB, or for 10 s.

## What no design can prevent

Failed attempt: the wait without a timeout made orders over 100 s late behind a gateway of 100 kbit/s, also with repeated offers. The file of M26 has the figures.
A peer that lacks the page cannot tell a listed neighbor, which must get the order within 30 s, from an excluded one, which must not get it.
What remains is a link that was open before the retirement, at a peer that was online, from 10 s after the rotation until the page arrives.
`TestOnlinePeerWithoutPagesGivesAnExcludedCertificateNoOrder` is the expected failure.

The safe response is to report the missing page, and to close the link as soon as it arrives (`TestLatePageEndsTheOrdersOfAnExcludedCertificate`). The requests for a page back off, so one that was withheld for minutes can take as long again.
A neighbor cannot bring its own proof: the rotation commits to whole pages, which reach a station behind a gateway through that gateway.

The case is now listed in the threat model instead of the known issues, and `TestOnlinePeerWithoutPagesServesItsNeighborInTimeAndReportsThePage` asserts the safe response in place of the expected failure.
