# L44: a batch of 50 small orders is late behind an NB-IoT gateway (open)

**Found by** an independent tester (a model) of the link, gateway and start changes, on real processes.

**Symptom.** 50 orders of 200 bytes were published at once, with 20% loss. The gateway had all after 20 to 22 s, and the six stations behind it after 37.6 to 44.8 s, in 3 of 3 runs. One order in 1.2 s took 14.7 s.

**Cause.** Not traced. The gateway sends 50 kB for 30 such orders, on an uplink of 2.5 kB/s, so it is listed with [Y41](bug-Y41-burst-through-uhf-gateway-is-late.md). No fix was tried for this case.

**Test.** `TestBatchThroughAnNBIoTGatewayMeetsTheDeadline`, an expected failure. Its simulated batch takes 71 s.
