# Z11: a caught-up correction from a fast clock is skipped

**Found by.** An independent tester (a model) of the third fixes of ranking and consumers. It is a regression from the fix of I2 to I7.

**Symptom.** A station held a postdated order, and was stopped for 10 s while the correction was published from a clock that was 45 s fast. It skipped the correction.

**Cause.** `isCorrection` gives a caught-up order no tolerance, although signers accept 5 minutes. The postdated order is raised above it, and stays there.

**Fix.** The station asks its witnesses, which [state the corrections that they have proven](../postdated-ranking.md). A consumer examines a subject again when a discount changes, not only when one appears.
A tolerance for caught-up orders was rejected, since a predecessor from a fast clock would pass for a correction.

**Tests.** `TestCaughtUpCorrectionFromAFastClockIsExecuted` and `TestSkippedCorrectionIsHandedOutWhenADiscountGrows` fail without the fix. `TestCaughtUpPredecessorOfAPostdatedOrderIsSkipped` is the converse.
On real processes, with a drafting clock 90 s fast, the consumer got "open" alone before the fix, and "open" and "close" after it.

**Cost.** See that entry. The test actuator of package `peer` now examines skipped orders again, as package `delivery` does.
