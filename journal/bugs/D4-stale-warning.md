# D4: a warning was stale, and could not always be cleared

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** A warning about other orders had no age, and outlasted its cause. For an order that a station had rightly skipped for its successor, it never ended, and the page showed three different results.
- **Cause.** A survey covered only the selected batch, and a report of a part of a survey ignored successors outside that part.
- **Fix.** The warning has its age. A requested survey also covers up to 50 orders that needed attention, and every survey covers the successors of its orders. An order's state is the same in every part of a survey.
- **Test.** `TestDashboardDatesAndClearsTheWarningsOfOtherOrders` and `TestDashboardJudgesASupersededOrderByItsSuccessor`. Both failed before the fix.
- **Cost.** Such surveys have more orders, and so cost the stations more bytes.
