# K40: any enrolled device became a witness after 10 minutes

- **Found by** the threat model, which stated it as a limit. An independent tester (a model) reproduced it among the known bugs.
- **Symptom.** With both witnesses down and another device at one's address, a station that lacked a confirmed order was `synchronized` after 613 s.
- **Cause.** `confirmIdentity` replaced the remembered device after `replacementDelay`.
- **Fix.** The delay is gone. Only an exclusion by the administrators, or `witness_fingerprints`, replaces a remembered witness. A configured
  address is never evicted from the saved list, which the changing addresses of a host name could cause before.
- **Test.** `TestAnotherDeviceAtTheAddressOfAWitness` asserted the replacement. It now requires 70 minutes without one, and then the operator's step. It fails at f9d45ab.
- **Cost.** A witness that is replaced without a revocation or a pin no longer counts at all. The changelog has the upgrade step.
