# A selected order stalled the page while the peer was down

**Found by** an independent tester (a model).

**Symptom.** The inbox stopped, and after a reload all panels were empty.

**Cause.** That order's request needed the peer, and its failure discarded the whole refresh.

**Fix.** It answers with what the console has, without the signers.

**Test.** `TestConsolePageWorksWithASelectedOrderWhileItsPeerIsDown`.

**Cost.** None.
