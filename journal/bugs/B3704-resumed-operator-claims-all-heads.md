# A resumed operator's peer claimed all heads

**Found by** an independent tester (a model), on real processes.

**Symptom.** An operator's peer was suspended while a setpoint was issued and left the retention window. Its rotation omitted that head without a warning, and a new station ran the superseded setpoint.

**Cause.** The fix of B3107 removed the claim at a start and at a detected gap. A suspension keeps the process, and the comparison of the peer's own heads after it can prevent the detection of the gap.

**Fix.** Whatever begins a start for the witnesses, a pause or a forward step of the clock, also removes the claim until the next comparison of all heads.

**Test.** `TestResumedPeerClaimsAllHeadsOnlyAfterAnotherComparison`.

**Cost.** That of a start: a witness or an operator's peer compares all heads after a suspension, and an operator's peer drafts no rotation until then. A witness is still judged by its own record.
