# O11: a witness that was listed by name and by address counted twice

- **Found by** an independent tester (a model) of the technician's tools.
- **Symptom.** Two of three witnesses had answered, but the snapshot stayed open.
- **Cause.** The core knew only the number of configured entries, and took the difference from the number of addresses for unresolved names.
- **Fix.** The core gets the addresses of each entry. `countDevices` merges two entries only on evidence, so overlapping host names still count twice.
- **Test.** `TestEntriesCountAsOneWitnessOnlyOnEvidence`. The function is new, so the test cannot run at f9d45ab; it fails if included entries are counted.
