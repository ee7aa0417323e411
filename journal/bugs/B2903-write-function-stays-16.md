# One refusal of function 6 selected function 16 for good

- **Found by** an independent tester (a model), in a review of the fixes.
- **Symptom.** A unit refused function 6 once as illegal, and never answered function 16. The bridge sent only function 16 from then on.
- **Cause.** It remembered function 16 after any result but exception 1, also after a timeout.
- **Fix.** Only a successful write selects function 15 or 16.
- **Test.** `TestUnansweredWriteDoesNotSelectItsFunction`.
- **Cost.** A unit that has only function 16 gets one refused request with each write until the first success.
