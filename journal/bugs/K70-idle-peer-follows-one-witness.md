# K70: an idle peer knew only one of its witnesses, and searched for neighbors in vain

- **Found by** `TestIdleHourFitsTheDailyBudgetWhateverTheHistory`, which failed after an unrelated change of timing.
- **Symptom.** Metered peers used 1.9 MB a day instead of 1.5 MB, on one of six seeds (simulated).
- **Cause.** Two witnesses were down during a peer's four introductions, and the next query was due after 30 minutes. When its neighbors began to follow one of those,
  the peer could not use their proofs, and replaced its links for minutes.
- **Fix.** A new link to such a witness causes a query. The first guess, that the failing commit had added traffic for a long history, was wrong: five other seeds showed none.
- **Test.** `TestWitnessThatWasDownAtTheStartIsQueriedOnItsFirstLink`, which fails without the fix.
