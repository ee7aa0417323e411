# T17: after a retirement, a restarted leaf accepted any device as its witness

- **Found by** an independent tester (a model) of trust and ceremonies.
- **Symptom.** A metered station restarted after a retirement, and was current by the checkpoints of another device at its witness's address.
- **Cause.** A remembered certificate whose retirement page had not arrived was treated like an invalid one, and forgotten.
- **Fix.** Remembering a witness and verifying its certificate are separate. Only a definite exclusion (`IsExcluded`) frees the address.
- **Test.** `TestLeafRemembersItsWitnessAcrossARetirement`, which fails at f9d45ab.
