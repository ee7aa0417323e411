# Q4: an uninstalled spare hid a failing station from coverage

**Found by** an independent tester (a model) of the consumer, coverage and drafting fixes.

**Symptom.** A station in north had a spare enrolled in south. The unit in service failed an order to north, and `coverage --applied` exited with 0.

**Cause.** The fix of R5 read the earlier certificates of the current key, but not those of replaced keys.

**Fix.** `Device.ListFormerCertificates` has both. The station is `unconfirmed` until the spare answers. The dashboard had the same mistake: it called an order
superseded everywhere by the newest certificates alone. So had drafting (`K18-conflicting-drafts.md`).

**Tests.** `TestStationIsTargetedByItsReplacedCertificateUntilTheSpareAnswers` and `TestOrderStaysInForceForAFormerCertificate`, which fail without the fix.

**Cost.** The roster does not know when a spare is installed, so a silent spare also fails the orders to its predecessor's groups.
