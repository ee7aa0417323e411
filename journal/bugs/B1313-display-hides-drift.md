# A stopped display hid a drift

**Found** by an independent tester (a model), on real processes of 29166018. The survey showed `pending`, without an alarm.

**Cause.** The device stated only the highest standing of its consumers, and a fault ranked below `pending` and `stored`.

**Fix.** Displays are combined apart, and yield to a fault. Beside a consumer that reports no results, the fault is the reason of `stored`. A second consumer that moves equipment and is still pending shows as that.

**Test.** `TestOtherConsumersHideNoDrift`.
