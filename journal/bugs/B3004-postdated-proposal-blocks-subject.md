# A postdated proposal delayed its whole subject

**Found by** an independent tester (a model).

**Symptom.** A setpoint for one station was dated 4 minutes ahead. A command for another station stayed `publishing`, without a detail.

**Cause.** The fix of B2319 retried the setpoint, and proposals waited for each other by subject, whatever their targets.

**Fix.** The console sequences [orders instead of proposals](../publication-sequence.md). Only orders that may share a station wait, and a wait of 10 s is reported as a delay. An order over 30 s ahead does not delay a higher one that is dated earlier.

**Test.** `TestPostdatedSetpointDelaysOnlyTheOrdersThatItSupersedes`.

**Cost.** The postdated order is then reported as outranked.
