# K59: long round trips delay orders after a start or an eclipse

- **Found by** the developers (models), in simulations; see [link-acceptance.md](../link-acceptance.md), which has the earlier attempts.
- **Symptom.** At a9935ea, `faults --seed 20141` has 5 late bodies, by up to 11 s. 20 stations with a round trip of 15 s, started 60 s before a burst, miss 5 deadlines on 1 of 4 seeds (simulated).
- **Cause.** New links take several round trips.
- **Test.** `TestLongPathDelaysNoOrderJustAfterAStart`. The eclipse has no reduced test.
- **Second cause, partly fixed.** Orders that were published before a subscription arrived were only offered, so they took three one-way delays, and one lost packet made them late.
  On a round trip above 6 s, the first subscription now gets up to 16 of them pushed.
- **Gain** (simulated, 100 seeds). From 60 misses on 31 seeds to 6 on 5.
- **Cost.** Up to 16 duplicate envelopes on each such link, within the push budget. Slow and metered peers get none, since they would close the link for waste.
- **Test of the fix.** `TestFirstSubscriptionOnALongPathGetsEarlierOrders`; 14 of its 40 seeds miss without it.

## Why it stays open

Failed attempt: pushing all those orders, with every subscribed copy, left 9 misses on 200 seeds, against 11 for the kept form. Requesting an offered order
without waiting for its push, without the fix, left 22 of 30 misses on 40 seeds. Both are within the spread. The remaining misses and the eclipse were not traced.
