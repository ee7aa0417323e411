# Y21: after a mistaken pin, the daemon could not start

- **Found by** an independent tester (a model) of the transport fixes.
- **Symptom.** A station was pinned to a branch that lacks its enrollment key. `run` then failed with `unknown enrollment key`, so the pin could not be undone.
- **Cause.** A pin replaced the enrolled chain without checking the installed certificate, which each start verifies against that chain.
- **Fix.** The enrolled chain stays if the pinned one refuses the certificate. The pin itself is in force as before.
- **Test.** `TestPinLeavesAnIdentityThatLoads`.
- **Cost.** A wipe returns such a station to its enrolled branch. The peers of the pinned branch refuse it anyway until it is enrolled again.
