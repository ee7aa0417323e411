# Y24: `audit verify` attested a forged order that nobody had judged

- **Found by** an independent tester (a model) of the fix of M22, which had caused it.
- **Symptom.** A station got a backdated order and the rotation under the second release, and was then upgraded. Its archive verified, although the log showed a delivery after the rotation.
- **Cause.** The export took a missing verdict for a favorable one.
- **Fix.** The fix of M22 is undone.
- **Test.** `TestExporterWithoutAVerdictAttestsNoOrderDeliveredAfterTheRotation`. The test of M22's fix had asserted the opposite on the same input, and so this bug.
