# The promise check with lists of witnesses, compression and cells

The [check of a deployment](promise-check-deployment.md) omitted three new paths, and seven corrections of its rules had no review. A tester (a model) that wrote none of the product did both.
All figures are measured on real processes, on one machine with a load average of 20 to 160 on 32 cores. Each seed was run once.

```sh
test/promises/check.sh PROGRAM SEED 5m -old-executable /PATH/OF/4abc533    # ordinary, harsh and migration
test/promises/check.sh PROGRAM SEED 5m -loads flood -peers 32
test/promises/check.sh PROGRAM SEED 4m -loads radio
```

## New loads

The existing loads are unchanged, so that their seeds still compare. Compression would have lightened them.

| Load | What it adds |
|---|---|
| `migration` | `harsh`, with two orders in three compressed, and three lists that replace all witnesses, then one, then two. Once `coverage` allows it, the former ones are stopped and wiped. Every rule uses the lists that a peer's statuses showed at the time |
| `radio` | `harsh`, with two bases and five stations, and payloads of up to 4 KiB. The relay copies broadcasts with independent loss; it has no collisions |
| `flood` | The load for which the goal of `overtaken` was set: 32 peers, 50 orders a minute, 35% commands, a rival within 3 s, a fault every 5 to 15 s that can hit the second desk, and three links of 200 kbit/s. The original generator is lost, so this follows its [description](promise-check-ranks.md#method) |

A mutant that cuts expanded payloads at 32 KiB gave 779 violations. One that forgets its list at a restart gave 79 in a run of 90 s, but passed a run of 30 s, in which no list was applied before the faults ended. No mutant was tried for cells.

## Counts at 1f6ea52f

Deliveries count each disk of a device, so a wipe adds its backlog again; pairs count each device once. *Held* deliveries are those whose deadline the witnesses' absence postponed.

| Load | Seeds | Faults | Deliveries (pairs) | Handouts | `overtaken` in 1,000, by seed | Held | `fenced` | Late | Reversals |
|---|---|---:|---|---:|---|---:|---:|---:|---:|
| `flood` | 8001 to 8003 | 94 | 22,077 (19,549) | 43,424 | 0, 0, 0 | 0 | 486 | 0 | 0 |
| `ordinary` | 502, 8001 to 8003 | 136 | 24,137 (19,625) | 44,109 | 0, 1.7, 0, 0.2 | 0 | 860 | 0 | 0 |
| `harsh` | 502, 8001 to 8003 | 465 | 39,961 (19,861) | 57,215 | 6.5, 4.9, 8.6, 4.3 | 54 | 9,065 | 0 | 0 |
| `migration` | 8001 to 8003 | 367 | 30,103 (14,911) | 43,004 | 4.9, 3.8, 4.0 | 32 | 7,360 | **9** | **1** |
| `radio` | 8001 | 89 | 6,973 (3,940) | 9,861 | 10.0 | 25 | 1,666 | **94** | 1, allowed |

No order was lost, forged, expired or skipped in silence, and no command ran twice. Handouts include those to an observer. Six orders on the slow links of `flood` met only their extended deadline, in up to 45 s.

`overtaken` meets its goal of 1.5 in 1,000 under `flood`. One ordinary seed is above it. Under the harsh loads, whose drafting clocks are wrong, about two thirds were signed after the command had run.

At 8e4248c4, the 20 reproductions of ranks and tools pass, also without their triggers. So does `test/upgrade/drill.py` from 4abc533, with 21 peers and 210 orders; 46 commands were fenced at its 14 stations.

## Wrong actions

All three came from `migration`, and **the checker had first filed each as outside the assumptions.** So every such case that it lists must be traced. Each then got a deterministic test.

| Seed, build | Trace | Cause |
|---|---|---|
| 7111, a1a81dfc | A wiped station withheld a setpoint below a command that a rotation had omitted, and ran it when a new command arrived | Any higher order deleted the [floor](floors-and-alternating-names.md) |
| The same | It ran a setpoint below an omitted one that was dated 20 s ahead | A witness listed omitted orders only from before the fence |
| 8001, 1f6ea52f | An image ran a setpoint below a command, although a former witness with the later token was running | After a handover, that witness withheld its answer while the new list was down |

The first two are fixed, and seed 7111 then had no reversal. The counts above are without the fix of the third: a former witness now answers a read at once if its own token is later than the disk's.
The first proposal did so for every token that the read does not name. That includes the disk's own earlier tokens, so an intact-looking disk would have skipped the forwarded read.
A Modbus bridge also exited when its daemon returned wiped and with a full disk (7111), which is fixed in 4a5d25ff.

Three runs had reversals that the manual allows. Two followed an image: all three witnesses had been wiped (7106), or one was paused and the other down (7116).
In `radio` 8001, a station was wiped in a partition, and ran a postdated setpoint after its bounded wait.
The histories of the seven earlier reversals were not kept. Three were traced then, and the others may have had the causes above.

## Late orders

| Seed | Case |
|---|---|
| 7102, 32730106 | A metered station without UDP waited 175 s for its confirmation, while one witness had no listener. A dial budget for each contact ended that |
| 7102, a1a81dfc; 8002 | 8 and 9 orders at a station without UDP that started while all three of its witnesses had faults. It found none of the other listeners |
| 7111, 5a6fd4f9 | A command waited over 33 s although two old witnesses served, while two of the new list were down. Forwarding is the likely cause |
| The same | Two commands took 30.1 s: 10 s each for a start, a change of groups and a lower order |
| `radio`, every run | Orders take minutes after faults of the bases (R290). A wiped station asks no witness during its replay, so new commands waited up to 115 s for the time |

A first form of `radio` had payloads of 64 KiB on 1,000 kbit/s, and overloaded the base: it assumes 20 ms for each packet, which limits it to about 150 kbit/s.

## Review of the earlier corrections

| Correction | Verdict |
|---|---|
| A late order of the third group | **Too weak:** it removed the consumer's deadline for all of that group's orders. It now applies at a proven member |
| A tunnel's backlog has 120 s | Narrowed: an order that only a cut-off peer held is no backlog |
| A postdated setpoint may await the fence | Narrowed to the first 5 s of the start |
| A later start dates the fence, after a full disk or a kill (two) | Right: the fence has the date of the start that saves it |
| `no_neighbors` after a new certificate; `orders_unavailable` | Right: both reports are true, and deadlines still apply |

The excuse for a lost disk went beyond the manual's table in four ways, which are removed. It covered a repeated command, and a lower order after the higher one had arrived.
It counted witnesses that got the order before they could answer, and witnesses that were down. A test that expected the first now expects a violation.

Three rules became looser, each after a run had failed. A second person accepted the first two; the first was widened afterwards, to setpoints that ran since the start.

- A station that takes a list without a majority of its old witnesses fences, as the manual says, so each setpoint may return once (7106, 7111).
- A backlog that needs the witnesses has 120 s from their return, also if a wiped third peer fetches it meanwhile (7113, 49 s).
- A cell's stations have the tunnels' rule for a backlog.

## After the last fixes

Real processes, with seeds 8001 and 9001 at 96646e2d, and 502 at 09481ad6. No run had a late order or a reversal.

| Load | Faults | Targeted deliveries | Handouts | `overtaken` in 1,000 | Held for witnesses | Fenced | Violations |
|---|---|---|---|---|---|---|---|
| `ordinary` | 102 | 17,959 | 32,884 | 0, 0, 0 | 0 | 544 | 0 |
| `harsh` | 380 | 31,671 | 45,699 | 4.1, 2.8, 5.0 | 84 | 7,292 | **1** |
| `migration` | 359 | 32,010 | 45,887 | 4.9, 2.8, 1.9 | 17 | 8,046 | 0 |

**Harsh seed 9001 fails:** the observer of a wiped station with a disk cap never got an expired setpoint. The station's disk shows that the cap pruned it 6 s before the observer's first order, and that it was stored again later.
A cap keeps no order for an observer. The checker excuses such an order only while it is still pruned or still a head, and this one was superseded afterwards. The rule was left as it is, since nobody else could review a looser one.

A later review rejected the widened rule for the fence of a move, which now excuses only setpoints from before the fence's date. The table counts by the earlier rule.
**By the present one, migration seed 9001 fails too, with 14 handouts of 11 setpoints at one station,** and seed 7111 with one. The other eight histories of the table keep their verdicts.
That station fenced 71 s after its start, dated the fence at the start, and handed out setpoints again that were issued and had run since. No command repeated and no order was reversed. The cause is not fixed, and has no test of its own.

## Not checked

Wrong clocks at peers, faults at the control room, spares, couriers, renamed consumers, `recovery close`, `order cancel` without `--tombstone`, lists for one group, wrong lists, and lists together with cells.
The excuse for a setpoint on an image still needs only that no majority served, although one answering witness suffices to expose it.
