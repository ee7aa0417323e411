# B30: a display's result hid an order that `start_at_end` ignored

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** "close" arrived between the deletion of the actuator's name and its new start. `coverage --applied` passed.

**Cause.** An order that precedes a consumer ranks below `applied`.

**Fix.** The first name that is created after a deletion reports the current setpoints and recent commands that arrived in between, if it ignores them.
A higher rank for every such order would let any new logger fail all standing setpoints.

**Test.** `TestStartAtEndReportsOrdersSinceDeletionOfEarlierName`.

**Cost.** An unrelated consumer with `start_at_end` can need a dismissal.
