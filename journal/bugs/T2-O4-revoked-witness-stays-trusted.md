# T2, O4: a revoked witness kept stations synchronized

- **Found by** two independent testers (models), one of trust and ceremonies and one of the technician's tools.
- **Symptom.** Stations that held the revocation and lacked a confirmed order were `synchronized` by the revoked witness's checkpoints.
- **Cause.** A revocation closed links but notified no other package, and checkpoints need no link.
- **Fix.** The chain calls `OnCertificatesChanged` wherever it rechecks its links. The checkpoint service then drops the stream and the evidence
  from it. The same mistake kept the revoked device's clock sample, its confirmations and its vote in an open snapshot; those are discarded too.
  A closed snapshot keeps the answer, because consumers have acted on it.
- **Tests.** `TestRevokedWitnessKeepsNoStationCurrent`, `TestClocksOfRevokedWitnessesExpireNothing` and `TestAnswerOfARevokedWitnessLeavesTheQuorum`. All fail at f9d45ab.
- **Cost.** A peer that had the revoked witness's clock asks for the time again.
