# N22: a peer behind a gateway lacked the orders that the gateway fetched last

- **Found by** repeating the reproduction of [N4](N4-relay-behind-leaf-cannot-catch-up.md) on real processes. In 1 of 59 rounds, the station had 17 of 20 orders after 150 s.
- **Cause.** The station's final digest reached the gateway during the gateway's own catch-up. When that ended, `sendDueDigests` finished the exchange instead of sending the notification that was due.
  But a final digest gets no answer, so nothing was sent. Only a periodic digest repaired that, which a metered peer sends every 70 s on one of its links.
- **Fix.** The notification is considered after the exchange has finished. A digest that was just sent still suppresses it.
- **Test.** `TestPartnerLearnsOfOrdersFetchedAfterItsFinalDigest`. Without the fix, 4 of its 400 seeds stall at 15 to 19 of 21 orders. The real round left no trace, so only its symptom ties it to this cause.
- **Failed attempts to reproduce it.** Over 1,000 seeds of N4's fleet in virtual time did not stall. The gateway's bodies must arrive unevenly, as on a busy machine.
- **Cost.** At most one more digest for each partner and catch-up.
