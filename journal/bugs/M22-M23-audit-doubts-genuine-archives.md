# M22 and M23: `audit verify` doubted genuine archives

**Found by** an independent tester (a model) of the fixes for backdated orders and for G26, which had caused them.

**M22.** An order older than its seal fails as unsealed if its only exporter had a fast clock. The verifier compares the raw delivery time with the rotation's.
`TestFastClockOfAnExporterFailsNoGenuineOrder` is the expected failure.

**M23.** The second release exported no pages of revoked devices, so its archives now list logs as unverified once a rotation carries a revocation. That answer is true: such an archive
is the same as one whose pages were deleted (G26). It verifies with status 0, and one export by this release adds the pages. The changelog has that upgrade step.

## What no design can prevent

Failed attempt: the log recorded that an exporter which knew the rotation did not hold the order as backdated, and that outweighed the time. It caused
[Y24](Y24-audit-attests-unjudged-order.md), which is worse, and was undone.

Proof, for a clock that has since been corrected: in one history the exporter's clock is fast when it gets a genuine order before the rotation is drafted. In the other its clock is right, and it gets an order that the
removed keys signed afterwards. Both leave the same delivery time on the same disk, so a saved verdict would be the same too, and one of them must fail. Only a clock that is still fast at the rotation
could be told apart, by saving from which generation on a device has judged its orders. That was not built.

The proof assumed that the exporter has only its own clock. It now has the known time, so the daemon dates a delivery by that if the clock is over 1 s outside it
(`TestWrongClockDoesNotDateADeliveryOnceTheTimeIsKnown`). That also stops a slow clock from attesting a forged order. The proof still holds while the time is unknown, which the threat model lists.
Bounding a delivery by those of later log entries was rejected: one slow clock after a boot would attest everything before it.
