# W2: another device at a witness's address closed a recovery and confirmed orders

- **Found by** an independent tester (a model), who tried the known bugs on real processes.
- **Symptom.** A restored station took an ordinary device at its witness's address for that witness, ended its recovery after 3 s, and ran
  an acknowledged command again as attempt 1. `publish` exited with 0 while both witnesses were dead.
- **Cause.** Only package `checkpoint` remembered which device a witness is. Package `witness` accepted whatever link the address led to.
- **Fix.** The saved certificates moved to `witness/directory.go`, in the same encoding. `AdmitWitness` is the only rule, and every
  contact passes it, so checkpoints, confirmations, recovery and clocks agree. A witness that has moved now counts in all four too.
- **Tests.** `TestAnotherDeviceAtTheAddressOfAWitnessConfirmsNothing` and `TestAnotherDeviceAtTheAddressOfAWitnessClosesNoSnapshot`. Both fail at f9d45ab.
- **Limit.** A peer that has lost its whole store remembers no witness and accepts the first device, unless `witness_fingerprints` is set.
  A new address of a host name is treated in the same way, since changing a DNS record is an operator's step.
