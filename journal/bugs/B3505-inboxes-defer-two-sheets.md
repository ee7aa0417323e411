# Inboxes deferred two sheets for each other

**Found** by an independent tester (a model), on real processes. The fix of B3202 had caused it.

**Symptom.** A sheet with a setpoint and a command, and one that corrected it, never reached a returning console.

**Cause.** The second sheet's setpoint precedes the first's, and the first sheet's command precedes the second's. An inbox can send only whole proposals.

**Fix.** In such a cycle the superseding sheet goes first. The gate closes, but the lower command can still be overtaken, as before B3202. That part is open: the console would have to get both sheets before it publishes either.

**Test.** `TestInboxSendsTwoSheetsThatPrecedeEachOther`.

**Cost.** None.
