# The page said "not answering now" for minutes after a return

**Found** by an independent tester (a model), on real processes of 29166018. The pauses between requests grow to 8 hours.

**Cause.** It showed the latest timeout as the present.

**Fix.** It says when the station last failed to answer, and when it is asked next. The API has `silent_at` and `next_ask_at`.

**Test.** `TestPageKeepsASilentStationOverARestartAndSaysWhenItAsks`.

**Cost.** The pauses are unchanged, so the result still waits for the next request or for "Survey now".
