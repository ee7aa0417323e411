# T11: the replacement of a revoked witness was not accepted at once

- **Found by** an independent tester (a model) of trust and ceremonies.
- **Symptom.** 140 s after both witnesses were revoked and replaced, no station was current.
- **Cause.** That of [T2](T2-O4-revoked-witness-stays-trusted.md): the revoked certificate stayed in use.
- **Fix.** The same. The address is also queried again within 14 s, since the queries may have backed off for minutes.
- **Test.** `TestReplacementOfARevokedWitnessIsAcceptedAtOnce`, which fails at f9d45ab.
