# O2: listings for an earlier certificate counted as complete

## Finding

An independent tester (a model) of backup, restore and enrollment, on real processes. A restore brought back a certificate without
a group. After the current certificate was installed again, a command for that group ran again as a first attempt.

## Cause

A witness lists only what targets the certificate on the link, and "not listed" counted as "not held". A recovered witness made
the same mistake when it dated a command for another device by its own snapshot.

## Fix

The snapshot saves the targets that it covers. If the certificate gains a group or a name, an unfinished recovery asks again.
After a finished one, an order below the bound and outside those targets counts as recovered, unless the witnesses date it as new
when it arrives.

Not chosen: asking again after a finished recovery, which would make a change of groups at an intact station depend on live
witnesses.

## Test and cost

`TestChangeOfGroupsAfterARecoveryRepeatsNoCommand` and `TestRecoveredWitnessDoesNotDateCommandForOtherDevicesByItsListings`.

The snapshot's format is version 3. An older snapshot gets the targets of the certificate at the upgrade. A command for the new
group that is below the bound and came by catch-up before the change is skipped and reported.
