# A dead consumer causes no event of the console (B2315)

**Found** by an independent tester (a model), on real processes of 29166018. A watched station's bridge was dead. The station reported `consumer_dead`, the console showed the order as `pending`, and the webhook got nothing.

**Cause.** A receipt has no alarm for a dead consumer, and no event exists for an order that stays pending.

**Not changed.** The console's answer is true, and the [table of events](../../docs/coverage.md) promises none for this case. The station's own status and metrics report it. An event would be a new feature, with a new field in receipts.
