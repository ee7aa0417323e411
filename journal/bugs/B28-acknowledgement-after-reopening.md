# B28: an acknowledgement without a result was lost after a reopening

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Coverage called the command skipped, and a renamed consumer ran it again.

**Cause.** The result was stored only during an attempt, which the reopening had ended.

**Fix.** It is stored for any unfinished order that was handed out.

**Test.** `TestAcknowledgementWithoutResultCountsAfterReopening`.

**Cost.** None.
