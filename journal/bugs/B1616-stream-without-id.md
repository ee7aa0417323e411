# A stream from `now` had no ID to resume from

**Found** by an independent tester (a model), on real processes of 29166018. A reconnection before the first event skipped the events in between.

**Cause.** Only events had an `id:` line.

**Fix.** The stream starts with its cursor.

**Test.** `TestEventStreamStartsWithItsCursorAndForbidsBuffering`.
