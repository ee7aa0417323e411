# Checking measured links on real processes

Daemons ran in network namespaces, most behind a link emulator with 20% loss. Figures are real unless marked as simulated, and from one run unless a count is given.
MTUs from 576 (also shrinking), slow public peers, an LTE-M fleet, both IP versions, LANs and host names missed no deadline.
A metered clone used 40 to 48 B/s, against 28 for a single device.

## Fixed: `publish` gave up during a transfer

A fleet's only relay serves its 55 leaves in parallel, so none has 64 KiB before 20 s. Only 8 copies counted as progress, and `publish` ended as `local`.
The limit now grows by two copies for each link.

## Open

| Problem | Cause | Trial, not on main |
|---|---|---|
| A link fades from 10 Mbit/s to 50 kbit/s, with a 25 s buffer, as 64 KiB is published. Small orders take 37 s; with a 2 s buffer, 6 s | Timeouts of 200 ms request the body about three times before the estimate falls | A window of one packet while over 32 KiB has timed out and the last packet was delayed. Simulated misses on six seeds fell from 26 to 1, but real processes took 33 s, and two catch-up tests became three to five times slower. The first request alone fills about 20 s |
| CUBIC beside a catch-up on 2 Mbit/s kept 33% in 1 of 13 runs, and 45 to 73% in the others | Cross traffic can double the rate estimate. A peer whose estimate grows with its own arrivals is never at partial load, so it never detects sharing | Yielding further on loss, which addresses only the first cause: 1 of 14 runs still kept 20% |
| At a round trip of 15 s, a join takes 76 to 80 s, and orders published meanwhile or just after are late. At 12 and 15 s, 2 of 3 runs missed, with 37 and 38 s | Only slow peers are fed on the bootstrap visit | Feeding long paths too cut simulated misses from 654 to 29 of 2,000 (five seeds), and 3 of 3 real runs passed. Its test with a single bootstrap peer failed at 36 s, for an unknown reason |
| NB-IoT behind a 150 s NAT exceeds 40 MB a month (simulated) | Quiet periods cost about 33 MB: ticks 14, keep-alives 8, requests for lost ticks 4. Each lone order adds about 5 kB | None |
| Behind Linux NAT with a 20 s timeout, a metered peer used 3.6, 2.0 and 2.3 MB a day in three runs | Not diagnosed | None |
