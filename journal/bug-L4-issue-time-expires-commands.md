# L4: an order under an hour ahead expired valid commands

**Found by.** An independent tester (a model) of the clock and witness fixes.

**Symptom.** One order from a workstation in the wrong time zone made every station skip commands with a lifetime of 30 minutes.

**Cause.** It was too little ahead for a discount, and its issue time overrode the clocks.

**Fix.** Three clocks that agree outweigh it.

**Test.** `TestThreeClocksOutweighAnIssueTimeUnderAnHourAhead`.

**Cost and limits.** With two clocks, which may be slow alike, the issue time still decides.

The remaining case is a known issue, with the expected failure `TestTwoClocksOutweighAnIssueTimeUnderAnHourAhead`.
