# L7: a device that was briefly at a witness's address stayed that witness, without an alarm

- **Found by** an independent tester (a model) of the fixes for clocks and witnesses.
- **Symptom.** `publish` exited with 0 while both witnesses were dead, and with 4 while the real one ran. `doctor` passed.
- **Cause.** The fix of W2 followed the remembered device to any address, and refused the real witness silently.
- **Fix.** The audit of a witness that has moved checks who answers at its configured address. If another device does, neither counts, and `status` reports `witness_conflict`.
- **Test.** `TestDeviceThatLeftTheAddressOfAWitnessIsReportedAndConfirmsNothing`, which fails without that audit.
- **Open.** The station cannot tell this from a witness that has moved while a stranger took its address, so it cannot choose the real one. It also notices
  the conflict only at an audit or a link. The end of that test is the expected failure.

## What no design can prevent

Proof: the station has only an address, and certificates do not name a role. In one history a stranger answers there first and moves away, and the witness returns. In the other the witness answers first and moves away, and a stranger takes the address.
The station sees the same two valid certificates in the same order, and must count the second device in one history and never in the other. Only a fingerprint from outside the network separates them.

Enrollment now supplies that key, and a wipe keeps it; see [A witness is its key](../witness-keys.md). Only a first contact without a name remains.

The case is now listed in the threat model instead of the known issues, and `TestDeviceThatLeftTheAddressOfAWitnessIsReportedAndConfirmsNothing` asserts the safe response in place of the expected failure.
