# The inbox cut the list of replaced orders silently

**Found by** an independent tester (a model).

**Symptom.** It showed only "close" → "close" for an order that closed an open gate.

**Cause.** The console dropped the count of the unlisted orders.

**Fix.** The inbox, `propose` and the page show that count.

**Test.** `TestInboxSaysThatItOmitsReplacedOrders`.

**Cost.** None.
