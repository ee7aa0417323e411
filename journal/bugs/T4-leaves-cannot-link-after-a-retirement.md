# T4: leaves could not link after a retirement

**Found by.** An independent tester (a model) of trust and ceremonies.

**Symptom.** Two restarted metered peers stayed without neighbors. The missing pages also caused T17.

**Cause.** A leaf kept a retirement's pages only in memory.

**Fix.** It saves them, and every peer fetches the page of its own certificate, so any two can verify each other.

**Test.** `TestLeavesLinkWithoutARelayAfterARetirement`.

**Cost.** A leaf writes its state once for each page.
