# The read-only pages kept the routes that publish

**Found** by an independent tester (a model), by reading. An administrator's key could log in at `dashboard` or `courier page`, and publish.

**Cause.** They only hid the proposals in the page.

**Fix.** Such a server refuses every login, and its only token is a viewer's.

**Test.** `TestReadOnlyServerHasNoLogin`.
