# S11: a witness that had pruned its latest order kept a snapshot open

## Finding

An independent tester (a model) of storage and clocks, on real processes. Every witness answered, and the wiped station had every
order, but its consumer got nothing.

## Cause

The witness listed a pruned order, but could send only a lower one as its bound, so the station dropped each first page.

## Fix

Any verified header bounds a page: another witness's bound, or an order in the station's log.

If no peer could prove the order any more, the snapshot still stayed open. Now the pruned entry itself becomes the bound, once its issue time has come by the device's clock or by most clocks. A predecessor is then below the bound,
and waits for its listed successor. A hostile witness can raise the bound only to the present, which merely subjects older orders to the listings.

## Tests and cost

`TestWitnessThatPrunedItsLatestOrderClosesSnapshot`, `TestSnapshotClosesIfEveryPeerHasPrunedTheLatestOrder` and `TestPrunedLatestOrderStillHoldsItsPredecessor`. The second one's station now has a wall clock, as every daemon does.
A station whose clock is behind that order, and that has fewer than two witnesses with right clocks, still waits for a later order.
