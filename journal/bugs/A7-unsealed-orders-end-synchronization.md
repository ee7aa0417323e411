# A7: hundreds of unsealed orders kept stations from being synchronized

**Found by** an independent tester (a model) of the core, on real processes.

**How it showed.** After a rotation that abandoned 300 or 900 orders, 2 or 3 of 8 returning stations got no checkpoint, and used 30 to 115 kB a minute. So did stations that alone held such orders.

**Cause.** A checkpoint that differs counts only after a finished comparison with its witness. Refused orders earn no queries, so the comparison that lists them stalled after 16.
If the station held them, the witness's comparison stalled, and the station waited for its final digest.

**Fix.** A witness may list 16,384 orders on a link at no cost, in full answers. A peer whose budget is used up answers a probe with a reply, so that the other one compares.

**Failed attempt.** With free queries alone, one of 8 stations still stalled. It asked for 16 orders at a time, exceeded the witness's rate limit, and began again after each timeout.

**Tests.** `TestStationIsSynchronizedDespiteHundredsOfUnsealedOrders` and `TestComparisonWithAWitnessPassesManyRefusedOrders`.

**Cost.** A station lists the refused orders of each witness that it compares with. A hostile witness or pinned peer can list about 700 kB for each link.
On real processes all 8 stations are now synchronized. In their third minute, the metered ones used under 1 kB, but the others still 35 to 110 kB.
