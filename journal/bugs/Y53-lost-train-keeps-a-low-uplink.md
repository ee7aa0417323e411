# Y53: a lost train keeps a wired peer a leaf for minutes

**Found by** the developer (a model) of the fix of N23, on seed 32 of `checkSurveyCostAmongDroppers`, and traced by an independent reviewer (a model). All figures are simulated.

**Symptom.** A wired peer with 20 Mbit/s showed an uplink of 415 kbit/s, and was a leaf until 129 s after its start. Its four metered neighbors forwarded a survey for it, for about 20 kB each.

**Cause.** It is not [K29](K29-uplink-under-jitter.md): that network has no jitter and no uplink queue. The peer's first link was to a metered leaf, whose downlink limited the train.
The next train, to a wired relay, had one echo and so no sample. `scheduleNextTrain` still backed off as after a measurement, to about 160 s.

**Fix.** A train without a sample, to a partner that claims over 1.5 times the estimate, earns no longer holdoff: the next follows after about 10 s. That applies to both directions,
twice in a row at most, and never at a metered peer. An earlier trial counted for each link, which would have cost two trains for each neighbor behind a short queue.

**Test.** `TestUplinkIsMeasuredAgainAfterALostTrain`. Without the fix, the peer stayed a leaf for another 72 to 230 s on 8 seeds.

**Cost.** Up to two further trains after each one that gave a sample. In 30 fleets of 46 peers, with queues of 500 and of 3 ms, a router's median bytes in the 5 minutes after the warm-up did not change.
Three lost trains in a row still back off. The changed timing made `TestFadedRelayShedsItsLinksAndRecovers` fail, for a cause that is fixed with [K29](K29-uplink-under-jitter.md), where the effect on delivery is too.
