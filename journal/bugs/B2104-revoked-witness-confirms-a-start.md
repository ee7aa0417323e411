# A revoked witness's vote stayed in force

**Found** by an independent tester (a model), on real processes of 29166018. A station ran a command with one valid witness of three.

**Cause.** The confirmation and the end of a fence were flags, which did not record whose answers they rested on.

**Fix.** The registrar and the fence keep those witnesses. A revocation withdraws the confirmation, or opens the fence again, unless the others suffice. While a witness claims an amendment that the station lacks, no new answer completes either, for up to 20 s. The fence's witnesses are not saved, so a revocation that follows a restart opens no fence from before it.

**Test.** `TestWitnessThatWasRevokedWhileAStationWasOffConfirmsNoStart`, `TestRevocationVoidsOnlyTheEvidenceThatDependsOnItsWitness`, `TestStartIsNotConfirmedBeforeAClaimedRevocationArrives`.

**Cost.** The revocation of a witness makes the stations that depended on it register again at once. A hostile witness can delay a confirmation by 20 s.
