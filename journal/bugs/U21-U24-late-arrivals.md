# U21 and U24: handing out a late arrival first stalled a backlog, and overtook a blocked command

**Found by** an independent tester (a model) of the ordering of a subject's orders, which had caused both.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| U21 | With one swapped pair behind 2,000 commands, 91 ran in 60 s | Each handout examined the holds of every queued command | Candidates are examined earliest first, until one qualifies. All 2,003 then ran in 28 s; 242c3a4 took 24 s | `TestLateArrivalBehindABacklogCostsFewAssessments` |
| U24 | "start pump" ran before "open valve", which waited for a running handler | A blocked command blocked only what followed it in the log | It also blocks the orders of its subject that were issued after it | `TestLateCommandDoesNotOvertakeOneThatWaitsForItsSubject` |
