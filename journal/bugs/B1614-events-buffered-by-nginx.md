# nginx held events for up to 20 s

**Found** by an independent tester (a model), on real processes of 29166018. Proposals reached the inboxes late.

**Cause.** It buffers responses by default.

**Fix.** The stream has `X-Accel-Buffering: no`.

**Test.** `TestEventStreamStartsWithItsCursorAndForbidsBuffering`.
