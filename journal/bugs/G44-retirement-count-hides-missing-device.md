# G44: the signers' check of a retirement compared certificates with devices

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A retirement was drafted from an outdated roster. Its count equalled the number of devices, as the manual demanded, and a station was cut off.
- **Cause.** A change of groups leaves a device two valid certificates, so the count says nothing.
- **Fix.** `sign` compares the retirement's pages with the signer's roster. It refuses an omitted device, and shows how many certificates the roster lacks.
  It does not refuse those, since one key can have several rosters.
- **Test.** The script `retirement_roster`.
