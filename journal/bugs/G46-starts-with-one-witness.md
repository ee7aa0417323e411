# G46: after 256 starts that reached one witness, an intact station started a recovery

- **Found by** an independent tester (a model) of the operator's tools. It is the remainder of Y22.
- **Symptom.** One start reached only witness 1, and 290 more only witness 2. The station then took its own statement for another disk's, and skipped a new command.
- **Cause.** A run recorded only whether it had sent a statement. With no silent run, a full list dropped the oldest, which was the last that witness 1 had heard.
- **Fix.** A run records the witnesses to which it has sent one. The dropped run is the one whose recipients have all been sent the most later runs, so each witness keeps its share of the list.
  That needs no answers, which a witness of the second release never sends, and tolerates a witness that has lost its latest statements.
- **Tests.** `TestStartsThatReachOneWitnessDisplaceNoRunOfAnother` fails without the fix. `TestCounterStateWithRunFlagsIsDecodedAndSavedAgain` covers the upgrade.
- **Cost.** Up to one write of the counter for each witness of a comparison, and version 5 of that state.
- **Limit.** A witness must store one of its share of the statements that were sent on open links: the last 85 with three witnesses.
- **Regression.** Each write repeated the statements in flight, so the added writes cost traffic, and `TestConnectedSlowPeersMissNoDeadline` missed one deadline by 3.6 s.
  Only a write that raises the count repeats them now. That simulation sent 18,256 statements before the fix, 18,428 with it, and 18,179 with both changes.
