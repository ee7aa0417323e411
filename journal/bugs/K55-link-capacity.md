# K55: slow links cannot carry large orders in 30 s

- **Found by** the developers (models), in simulations and on real processes.
- **Test.** `TestLargestOrderReachesUHFWithin30Seconds`, which also requires the extended deadline.

## Why it stays open

Proof: 65,536 incompressible bytes are 524 kbit, so 30 s need 17.5 kbit/s without any header or loss. UHF has 9.6 kbit/s: 54.6 s, or 68.3 s if the 20% of lost packets occupy the link. NB-IoT, at 25 kbit/s, needs 21.0 or 26.2 s for one such order, so two at once cannot be on time. In 2 minutes, UHF carries at most 144 kB of backlog, NB-IoT 375 kB, and 1 Mbit/s 15 MB.
