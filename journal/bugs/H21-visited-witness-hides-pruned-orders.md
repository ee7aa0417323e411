# H21: a station was synchronized although it lacked orders that its witnesses had pruned

**Found by** an independent reviewer (a model), as a lead. A simulation confirmed it. On real processes, it showed once a cut had ended the links to the witnesses, and not among 32 peers without a cut.

**How it showed.** In the simulation, the station lacked 1 or 6 retained orders. For 30 minutes it was `synchronized`, with `unavailable_count` 0.

**Cause.** A visit to the witness taught it to excuse the difference between the two sets in every checkpoint. The list of pruned orders that explained the difference ended with that link.

**Fix.** The checkpoint service keeps the witness's claims with the difference. They end when the orders arrive or leave the window, when a checkpoint matches exactly, or when the witness is revoked.

**Test.** `TestOrdersThatAVisitedWitnessHasPrunedStayUnavailable`.

**Cost.** Up to 16 entries for each witness. A witness that never returns keeps the station unsynchronized until its orders leave the window, or the station restarts.
