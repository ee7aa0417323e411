# S11: a witness that had pruned its latest order kept a snapshot open

## Finding

An independent tester (a model) of storage and clocks, on real processes. Every witness answered, and the wiped station had every
order, but its consumer got nothing.

## Cause

The witness listed a pruned order, but could send only a lower one as its bound, so the station dropped each first page.

## Fix

Any verified header bounds a page: another witness's bound, or an order in the station's log. If no peer can prove the order any
more, the snapshot stays open until a later order is published. Accepting the page then would make a pruned predecessor above the
bound count as new.

## Test and cost

`TestWitnessThatPrunedItsLatestOrderClosesSnapshot`. No cost is known.
