# R10: a sheet and `--subject` gave different subjects

**Found by** an independent tester (a model) of drafting, `publish` and `coverage`.

**Symptom.** A correction with a decomposed accent did not supersede the batch's order, whose retry reopened the gate.

**Cause.** Only the sheet parser normalized subjects.

**Fix.** `Draft.Build`, which every order passes, normalizes the subject.

**Test.** `TestBuildNormalizesEverySubject`.

**Cost.** An order that an earlier release signed with an unnormalized subject cannot be superseded by one that this release drafts.
