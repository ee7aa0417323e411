# A draft overwrote a signed record

**Found by** an independent tester (a model).

**Symptom.** The only copy of a revocation with three signatures was gone, without a message.

**Cause.** Only chains, rotations, keys and rosters were protected.

**Fix.** No record file is replaced if it has a signed record that the new content lacks. Moving it aside was rejected, since a wildcard could publish an abandoned order.

**Test.** The script `order_ambiguous_input`.

**Cost.** A published file must be deleted before its name is reused.
