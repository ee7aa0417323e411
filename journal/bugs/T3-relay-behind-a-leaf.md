# T3: a retirement cut off a relay behind a leaf

**Found by.** An independent tester (a model) of trust and ceremonies.

**Symptom.** After its restart, the relay never linked again.

**Cause.** The leaf lacked the page of its own certificate, and fetched none for its neighbors.

**Fix.** Besides its own page, a leaf fetches those that a verified neighbor needs and has requested three times. A byte after the bitmap
tells such a request from a prefetch.

**Test.** `TestRelaysBehindALeafLinkAfterARetirement`.

**Cost.** A neighbor can make a leaf fetch 16 pages and then one a minute, each of them once.
