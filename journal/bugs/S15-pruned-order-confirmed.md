# S15: `publish` confirmed an order whose payload no peer had

**Found by** an independent tester (a model), in the data path.

**How it showed.** Publishing a pruned order again exited with 0, and the station that lacked it never got it.

**Cause.** A peer confirmed any order that it had once delivered, and the publisher discarded the payload as a duplicate.

**Fix.** Only a readable copy confirms. Publishing a pruned order stores it again under its sequence number and offers it. Other peers do not fetch what they have pruned, since any neighbor could then make them write without end.

**Test.** `TestPrunedOrderThatIsPublishedAgainSpreadsButIsNotConfirmedByPrunedCopies`.

**Cost.** If every witness has pruned the order, `publish` exits with 3 or 4 although the order spreads. The publisher's cap may prune it again.
