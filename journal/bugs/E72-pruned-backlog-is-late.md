# E72: behind a capped gateway, a catch-up ran at 9 orders a second on any link

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** A station that had missed 1,500 small orders had 983 after 121 s on loopback.

**Cause.** An answer lists four pruned orders in a range. Each such group needed a comparison and two polls.

**Fix.** The station lists the omitted orders with queries of their own, 128 at a time, and fills each poll with 64. The tester's script then took 27 s.
An earlier release ignores the flag of those queries, and answers each with four.

**Tests.** `TestBacklogOfPrunedOrdersArrivesInFullPolls` and `TestBacklogArrivesFromAGatewayThatIgnoresIsPrunedOnly`.

**Cost.** Up to 16,384 entries for each link to a witness. A poll still takes about a second at each peer, so the rate is about 55 orders a second. `missing_count` does not include these orders.
