# One lost RTU frame blocked its unit for good

- **Found by** an independent tester (a model), in a review of the fixes. The fix of [B1602](B1602-late-reply-confirms-stuck-valve.md) caused it.
- **Symptom.** After one corrupted reply, every read of that unit timed out, although the unit answered it, and no order was written.
- **Cause.** The next good reply counted as the missing one, which deleted the unit's record with its deadline. The request then timed out and began a new record without a deadline, and so on.
- **Fix.** The record lasts until the request ends, so the unit gets its period of silence. After that period, the replies count as lost only if the next request is answered. Otherwise a unit that has paused would shift every later reply by one.
- **Test.** `TestSerialReplyCountsOnlyForItsRequest` required only the last read, which was of another unit. It now requires the last read of each point, and has two more cases.
- **Cost.** A lost frame delays its unit by one timeout and 3 to 6 more. A reply that is later than that period, and arrives during the first request after it, still counts for that request: the two cannot be told apart.
