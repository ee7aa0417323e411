# B1714: one late header ended a link's waits for good

**Found by.** A review of the code by a model.

**Symptom.** After one lower order had arrived over a minute late, no command from that link waited for a lower order again.

**Cause.** A timeout counted as proof of a false name. The limit on a link's names also ended the wait instead of extending it.

**Fix.** An overdue name counts only while its header is unknown, and for at most an hour. Beyond the limit, a command waits as long as the decision allows.

**Test.** `TestLateLowerOrderDoesNotEndTheWaitOfLaterCommands`, which fails without the fix. The limit of 4,096 names has no test.

**Cost.** A liar can delay commands by 10 s during one minute of each hour, instead of once for each link.
