# What the fixes since f9d45ab cost

Each bug's file has its own cost. These are the totals.

## Real processes

`quorumcast-lab emulate scenarios/NAME.json --scale 0.3 --stop-when-complete --warmup 30s`: 150 peers at 20% loss, three alternating runs on an idle machine with 32 cores.

| | f9d45ab | f3de9e9 |
|---|---|---|
| `compare-small`, last peer of the worst order, s | 0.095 to 0.098 | 0.101 to 0.111 |
| `compare-small`, median peer of the median order, s | 0.059 to 0.060 | 0.063 to 0.065 |
| `compare-large`, last peer of the worst order, s | 0.815 to 0.866 | 0.873 to 0.890 |
| `compare-large`, bytes sent for each byte of payload | 2.38 to 2.42 | 2.37 to 2.42 |
| `compare-small`, mean peak memory, MiB | 17.3 | 18.2 to 18.3 |
| `compare-small`, mean CPU, % of a core | 0.23 to 0.24 | 0.26 to 0.28 |

## Simulated

Seed 1 at scales of 0.02 to 1, for f9d45ab and f3de9e9. Neither has a violation. Neither misses a deadline in `basin-flood`, `catch-up-mixed`, `eclipse`, `fading-links`,
`forged-flood`, `hostile-hubs`, `idle-carrier-nat`, `insiders`, `leaked-old-keys`, `machine-faults`, `missed-rotations`, `partition-churn`, `regional-rejoin` or `undeclared-links`,
nor in `eclipse`, `missed-rotations` or `partition-churn` with all witnesses killed. The full sizes were not run.

`slow-burst` at scale 0.2 misses 0, 8 and 6 deadlines on seeds 1 to 3 before, and 1, 6 and 11 after.
`faults --slow-links --seed 70000 --count 400` has 19 misses in 17 seeds at f9d45ab, and 30 in 21 seeds at 794e799. That difference was not traced.

## Availability

Without a witness in reach, deliveries and publications wait 10 to 20 s after a start or an outage. So do consumers after a start, while the witnesses still run f9d45ab.
