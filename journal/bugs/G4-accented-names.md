# G4: one visible group was two, and two names were one target

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With composed and decomposed accents in a sheet, an order missed a station of its group, or moved two gates.

**Cause.** Only device targets were normalized.

**Fix.** Enrollment gives a group the bytes that the fleet has, or else NFC, and refuses a name with another's target. Drafting targets every spelling in the roster. Normalizing in `FoldName` was rejected, because existing rosters would become unreadable and their groups unreachable.

**Test.** The script `device_accents`, and `TestGroupTargetsEveryNormalizationFormInRoster`.

**Cost.** A group with two spellings takes two of an order's 16 targets. Drafting refuses a name that two enrolled devices already share.
