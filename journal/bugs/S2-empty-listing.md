# S2: an empty listing made every order new

## Finding

An independent tester (a model) of storage and clocks, on real processes. No order of the last 30 days targeted a wiped station. A
neighbor that had been off for 39 days gave it a command and a superseded setpoint, and both ran again as first attempts.

## Cause

A witness sent no bound with a listing without entries, and every order above the bound counts as new. It also sent such a listing
after a failed read of the bound.

## Fix

The first page always has the bound, and is not sent if that cannot be read. An order that was issued before the floor of every
answer is not new either, which covers released witnesses and saved snapshots.

Not chosen: refusing a page without a bound, which would stall a recovery at a released witness; and the floor of any one answer,
with which one hostile witness could hold every new order.

## Test and cost

`TestEmptyListingDoesNotMakeOldOrdersNew`. An empty first page is one envelope larger.
