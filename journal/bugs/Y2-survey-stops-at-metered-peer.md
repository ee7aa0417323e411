# Y2: a survey did not cross a metered peer

- **Found by** an independent tester (a model) of the transport fixes.
- **Symptom.** A station that had the order was `unconfirmed` after 90 s. On a LAN that was a regression from N10.
- **Cause.** A leaf with enough relays forwarded surveys only for other leaves.
- **Fix.** It also forwards if a relay got one of the last two orders from it first (`MayBeOnlyPath`). It sees that from a request after a late offer, from a catch-up, or from the new
  message `0x36`, which earlier releases ignore. Before the first order on a link, a pin, a subscription or a LAN suffices. A leaf checks again 8 s after a poll, since the evidence may follow the poll.
- **Failed attempt.** Taking any subscription as evidence. Relays also subscribe to a leaf as a spare source, so the leaves of `TestLeavesAmongDroppersSpendUnderTwoKilobytes` spent 15,439 to 24,188 bytes (simulated).
- **Test.** `TestSurveyCrossesAMeteredPeer`, in both directions, which fails without the fix. The expected failure of K24 now tries three seeds, since its one seed no longer showed the bug.
- **Cost.** Such a leaf spends tens of kilobytes on a survey, also if it won a race by chance, or has had no order since a pinned link opened. It receives one short message for each order that it delivers first.
