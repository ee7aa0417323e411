# An alias repeated a command after an unstarted handout

**Found** by a reviewer (a model), with a test at 29166018. One name ran command 1 and returned command 2. The other name ran command 1 again.

**Cause.** Only the other name's cursor was adopted, and only while it was at an attempt. A fence hid a command in the same way.

**Fix.** The highest order that was handed out is adopted, from the cursor or the results. That includes an order which this name has returned, and an alias whose filters have changed.

**Test.** `TestUnstartedHandoutHidesNoCommandFromAnAlias`, `TestFencedCursorHidesNoCommandFromAnAlias`.

**Cost.** An opening reads each alias's results once.
