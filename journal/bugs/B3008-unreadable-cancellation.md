# `publish` went on after an unreadable cancellation

**Found by** an independent tester (a model).

**Symptom.** The cancellation's file lacked its last line. The command after it was published and ran.

**Cause.** An unreadable file counted as a record of another subject.

**Fix.** The orders in the files after an unreadable one are omitted and reported. Other records are still published.

**Test.** `TestPublishOmitsOnlyTheOrdersAfterAnUnreadableFile`.

**Cost.** Unrelated orders after such a file need a second call.
