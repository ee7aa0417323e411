# What the fifth round of fixes cost

Measured on real processes: 5491a90c against the release 29166018, on a separate idle machine (virtual, 32 AMD EPYC cores, 128 GiB, Go 1.26.8).
With 100 peers, 5491a90c is not clearly slower. Its peers take about 0.5 MiB more memory, and the whole machine used about 2% more CPU time.

## Method

The two commits alternated three times, the release first, each under its own lab. No run was repeated or omitted.
Each run has 100 peers (10 wired, 80 4G, 10 radio), 20% loss and seed 41. The warm-up is 20 s, and a run ends about 2 s after its last publication.

The runner is `cluster`, because `emulate` only follows each peer's log and has no consumer, whose code many of the fixes changed.
So these figures are not comparable with the [manual's](../docs/comparison.md), which are from 500 peers under `emulate`.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/quorumcast-lab
for pair in small:29 large:42 burst:61; do
    jq ".warmup_s=20 | .duration_s=${pair#*:}" "scenarios/compare-${pair%:*}.json" > bin/scenario.json
    bin/quorumcast-lab cluster bin/scenario.json --scale 0.2 --seed 41 --json
done
```

## Results

Each cell lists the three runs in order. Latency is the time to the last consumer of the worst order. CPU time is the mean over peers from time 0.
A peer's process includes the lab's link model and consumer.

| scenario | commit | missed deadlines | latency, ms | largest peak RSS, MiB | CPU time, ms |
|---|---|---|---|---|---|
| `compare-small` | 29166018 | 0, 0, 0 | 99.5, 104.4, 98.9 | 25.4, 25.6, 25.7 | 152, 143, 152 |
| | 5491a90c | 0, 0, 0 | 95.8, 99.8, 115.6 | 26.1, 26.2, 26.0 | 147, 148, 150 |
| `compare-large` | 29166018 | 0, 0, 0 | 820.5, 795.5, 831.4 | 28.2, 27.6, 27.4 | 267, 268, 250 |
| | 5491a90c | 0, 0, 0 | 793.4, 849.4, 783.7 | 27.7, 27.7, 28.0 | 260, 273, 259 |
| `compare-burst` | 29166018 | 0, 0, 0 | 957.5, 908.2, 850.1 | 29.6, 29.3, 29.6 | 2,121, 2,198, 2,199 |
| | 5491a90c | 0, 0, 0 | 877.0, 875.1, 833.0 | 29.7, 29.4, 30.1 | 2,135, 2,207, 2,239 |

All 18 runs had no violation, no undelivered order, no start timeout, and no fenced, overtaken or held order.

- **Latency.** The ranges overlap in each scenario. The slowest single runs of `compare-small` and `compare-large` are those of 5491a90c; they were not traced.
- **Memory.** The largest 4G peer is larger in all nine pairs of runs, by 0.4 to 0.9 MiB. The cause was not profiled.
- **CPU.** The peers' ranges overlap. For the three scenarios together, warm-up included, the machine used 430, 436 and 436 s with 29166018, and 435, 444 and 448 s with 5491a90c.
  That is more in each pair, and 1.9% more at the median, but these ranges overlap too.
- **The machine kept up.** It was at most 19% busy, packets were at most 2.7 ms late at the 99th percentile, and its CPUs waited under 3 s for their host in each round of 194 s.

## Not measured

These scenarios have no restart, lost disk, change of groups or radio cell, so the zero counts say nothing about the holds and fences that the fixes added for those cases.
With 100 peers the CPUs are not saturated, as they can be in a burst with 500. Commits after 5491a90c are not covered.
