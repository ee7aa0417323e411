# W1: a consumer got an order that its peer knew to be unsealed

**Found by.** An independent tester (a model) of the known bugs.

**Symptom.** A consumer that started after the rotation had arrived ran the forged order in the log.

**Cause.** Only a recovery snapshot led to `HoldUnsealed`.

**Fix.** `AssessOrder` holds every order whose issue time the seal covers and that is not known to be sealed. Seal pages stay on disk while
the log has an order in their range, so the verdict needs no state of its own. The order stays reported beyond the retention window while it
is the latest of its subject.

**Alternatives and wrong guesses.** An empty seal first covered all time, which held a 90-day-old order of the released fixtures. It now
covers the window at its rotation's time.

**Test.** `TestDeliveredOrderThatASealOmitsIsHeldUntilItIsAdopted`.

**Cost.** A genuine order of another partition is held until its adoption too, and any earlier order until its seal page arrives. Pages take
32 bytes for each sealed order, for good.
