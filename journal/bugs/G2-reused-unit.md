# G2: a unit from another station repeated a command

## Finding

An independent tester (a model) of the operator's tools, on real processes. A unit that had served one station was installed as
the spare of another. No recovery started, and a command that the other station had run came again as a first attempt.

## Cause

Nothing bound a store, or a never-run marker, to an identity.

## Fix

Installing a certificate ends the store's epoch, and removes the marker for a spare, unless the directory already has a
certificate with that serial and key. A first attempt saved the identity with the counter. It missed units that had last run the
released version, and was removed.

## Test and cost

`TestInstallingAnotherIdentityStartsARecovery`. Replacing a lost or damaged certificate of the same device starts a recovery too.
