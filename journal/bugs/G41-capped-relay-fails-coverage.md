# G41: `coverage --wait` failed at a capped peer without consumers

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A relay pruned a standing order to every device, and turned from `stored` to `skipped`. It had no consumer at which to dismiss that.
- **Cause.** `FindResult` excused a device without consumers for an expired order to every device, but not for a pruned one.
- **Fix.** One rule covers both. An order that targets the device by name or group stays `skipped`.
- **Test.** `TestPrunedOrderToEveryDeviceStaysStoredWithoutConsumer`. A test in `internal/node/daemon/pruned_test.go` had asserted the false alarm, and now expects `no consumer`.
