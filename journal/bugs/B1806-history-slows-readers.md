# B1806: reading a subject's commands took quadratic time

**Found by.** An independent tester (a model) of overload, on real daemons.

**Symptom.** With 6,000 commands of one subject, `log` took over 20 s. `coverage` of 1,000 blocked the operator's peer for 30 s, and called running peers `unconfirmed`.

**Cause.** The flags and the receipt of each order listed and decided all higher commands. So did pruning, the effect of a publication and a witness's answer.
In a catch-up, the fix of [B1804](B1804-batch-overtakes-itself.md) also compared each command with each gap.

**Fix.** Each reader takes only the orders that can change its answer, or shares one evaluation. `log` takes 0.3 s.

**Test.** `TestReadingEachCommandOfASubjectTakesLinearWork` and `TestShortListsDoNotExamineTheHistory` fail without the fix, and `TestQuestionsAboutOneSubjectShareOnePassOverItsGaps` covers the gaps.
`TestShortcutsMatchWholeEvaluationsUnderRandomHistories`, `TestShortListsHaveWhatTheirReadersNeed` and `TestProgressTimesMatchTheirDefinition` show that the answers are the same.

**Cost.** None known. [Long histories](../long-histories.md) has the measurements, and what remains.
