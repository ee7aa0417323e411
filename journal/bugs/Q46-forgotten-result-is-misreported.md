# Q46: a result beyond the limit of 16,384 ranges was misreported

- **Found by** a developer (a model), with a test at the limit plus one. It was not run on real processes.
- **Symptom.** The oldest failed order became `stored`, which passes `coverage --wait`. An applied one that had expired since became `skipped` as `expired`. No command was repeated.
- **Cause.** The receipt derived an outcome from the absence of a result.
- **Fix.** Both are `skipped` with the reason `the result is no longer stored`.
- **Test.** `TestResultBeyondTheLimitIsNeitherRepeatedNorMisreported`.
- **Cost.** Once a failure is forgotten, the forgotten successes before it fail `coverage --wait` too.
