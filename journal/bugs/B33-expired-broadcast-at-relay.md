# B33: an expired order to every device failed at each relay

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** An hour after a command, peers without consumers changed from `stored` to `skipped`.

**Cause.** Their receipt said what a bridge would do now.

**Fix.** Without a consumer, an order without targets stays `stored` when it expires.

**Test.** `TestExpiredOrderToEveryDeviceStaysStoredWithoutConsumer`.

**Cost.** None.
