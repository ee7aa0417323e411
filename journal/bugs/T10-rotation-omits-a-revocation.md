# T10: a rotation dropped a confirmed revocation

**Found by.** An independent tester (a model) of trust and ceremonies.

**Symptom.** A peer that had been offline linked to the revoked device.

**Cause.** `publish` checked a rotation only for omitted orders, and the signed revocation ends with its generation.

**Fix.** `publish` refuses the rotation unless a revocation of the new generation comes with it. It also refuses one that drops the adoption
of an order that the peer lacks.

**Alternatives and wrong guesses.** A rotation that is published where the revocation is unknown still drops it, which raises
`revocations_omitted`. The old record cannot be passed on, because its receiver cannot tell it from one that removed keys signed later.
Accepting it from witnesses was rejected without being built: one misled witness could then revoke any device for good.

**Test.** `TestRotationMustCarryOverEveryRevocation` and `revocation_during_ceremony.txtar`.
`TestRevocationSurvivesARotationInAnotherPartition` shows the rest.

**Cost.** Such a rotation needs one more record with M signatures.

**Second fix.** Any two thresholds of a generation share a key. So `sign` records each revocation, and refuses a later rotation that omits it, whichever peer drafted that.
The script `rotation_omits_signed_revocation` fails without it. It costs a file beside each key, and a new draft. A tester noted that one `sign` call still accepted both records; it now refuses them.

## What no design can prevent

Proof: what remains is a revocation that is signed after the rotation, which is then published where the revocation is unknown. The rotation cannot name it, and refusing to sign it would keep a stolen device in the fleet.
Take a peer that has the rotation and then gets the revocation. The same bytes reach it if a thief of the removed keys signs them afterwards, and it must admit one and refuse the other.
Fewer than M keys survive a rotation, so the kept keys alone never prove it.

The safe response is that the current keys sign again, which the expected failure now also tests. `sign` warns a key that has signed a rotation of the same generation, so one signer of every such revocation
learns that before a partition can hide it (`revocation_during_ceremony.txtar`). A refusal would close the gap, but would keep a stolen device in the fleet for as long as the ceremony takes.

The case is now listed in the threat model instead of the known issues, and `TestRevocationThatARotationOmitsIsReportedUntilItIsRenewed` asserts the safe response in place of the expected failure.
