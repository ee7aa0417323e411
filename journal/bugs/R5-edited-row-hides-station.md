# R5: an edited roster row hid a targeted station

- **Found by** an independent tester (a model) of the control room's commands.
- **Symptom.** A station that was down was "not targeted", and `coverage --wait --applied` exited with 0, although its certificate had the order's group.
- **Cause.** Coverage matched targets with the row's cells, but a station obeys its certificate. Enrolling it again without installing the certificate had the same effect.
- **Fix.** The row, the newest certificate and the earlier ones all count. Only the station's receipt rules out an earlier certificate.
- **Test.** `TestStationIsTargetedByEveryCertificateThatItMayUse`, which failed before the fix.
- **Cost.** A station that has left a group is `unconfirmed` for that group's orders while it is silent.
