# A pin left the false signers of an open proposal

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Two keys of a false rotation had signed a proposal. After the pin, three true administrators signed it, and it failed for good with one signature.

**Cause.** `addSignatures` discarded the signature of a name that was in `Signed`, and nothing checked that list again when the generation was replaced.

**Fix.** The console recounts an open proposal before it adds a signature, and after each change of its chain. It also removes the false signatures from the record, since the next signer would submit them and be refused.

**Test.** `TestPinRemovesTheSignaturesOfTheAbandonedGeneration`.

**Cost.** Each submission verifies the stored signatures of one order again.
