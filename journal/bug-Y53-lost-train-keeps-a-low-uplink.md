# Y53: a lost train keeps a wired peer a leaf for minutes (open)

**Found by** the developer (a model) of the fix of N23, on seed 32 of `checkSurveyCostAmongDroppers`, and traced by an independent reviewer (a model). All figures are simulated.

**Symptom.** A wired peer with 20 Mbit/s showed an uplink of 415 kbit/s, and was a leaf until 129 s after its start. Its four metered neighbors forwarded a survey for it, for about 20 kB each.

**Cause.** It is not [K29](bug-K29-uplink-under-jitter.md): that network has no jitter and no uplink queue. The peer's first link was to a metered leaf, whose downlink limited the train.
The next train, to a wired relay, had one echo and so no sample. `scheduleNextTrain` still backed off as after a measurement, to about 160 s.

**Test.** `TestUplinkIsMeasuredAgainAfterALostTrain`, an expected failure. On 8 seeds of its case, the peer stayed a leaf for another 72 to 230 s.

**Status.** A fix is left to try. In `evaluateTrain`, a train without a sample, to a partner that claims over 1.5 times the estimate, kept the holdoff and was repeated after 10 s, up to twice on a link and never at a metered peer.
The peer of seed 32 then had its rate after 15 s, the 8 seeds took 2 s, and the tests of `link` and `overlay` passed. It is not applied, because it changes when peers become relays.
Its effect on delivery, and its bytes behind a short queue, have not been measured.
