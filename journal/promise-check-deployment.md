# The promise check of a deployment

The [previous independent check](promise-check-ranks.md) predated the last fixes, left out the MQTT bridge, observers, disk caps and mixed releases, and its scripts were lost.
This one is part of `test/promises`, so that one command repeats it. A tester (a model) that wrote none of the product extended that checker, which imports no code of the product.
All figures are measured on real processes, on one machine with a load average of 35 to 75 on 32 cores.

```sh
test/promises/check.sh PROGRAM SEED 5m -old-executable /PATH/OF/4abc533
```

[The manual](../docs/promises.md) lists the promises with their rules, and describes the loads. Each run has 20 checked peers and 5 relays of 4abc533, with 20% loss and about 300 orders.

## Design

- **A proxy, not a second checker.** A real bridge replaces the test's default consumer, and uses the API through a recording proxy. So every existing rule judges its handouts.
  The handler and the example subscriber also report each action to a pipe, and those actions get the rules `authentic`, `reverted`, `repeated`, `expired`, `stale` and `coverage`. Another bridge is one element of `bridgeKinds`.
- **Power loss** shuts down an ext4 file system on a loop device without flushing it. A build whose store never syncs fails in 15 s with 160 violations, so the fault does lose writes.
- **J5** is a fixed timeline, which 4abc533 fails: its neighbors announce a rotation that they could not save. Another timeline puts an enrolled device at a witness's address, for a wiped station and one with named keys.

## Counts

A delivery is a pair of an order and a disk of a device that it targets, so a wipe adds its backlog again. `fenced` includes the commands that had run on the lost disk.
Held deliveries are those whose deadline the witnesses' absence postponed.

| Build | Load | Runs | Faults | Deliveries | `overtaken` in 1,000 (range of runs) | Held | `fenced` |
|---|---|---|---|---|---|---|---|
| 0a6a2e76 | ordinary | 5 | 170 | 30,376 | 1.7 (0.5 to 2.8) | 0 | 1,043 |
| 0a6a2e76 | harsh | 5 | 547 | 49,368 | 5.6 (2.9 to 9.1) | 140 | 11,080 |
| Two later ones, up to d44a0a51 | ordinary | 2 | 61 | 10,775 | 4.2 (2.0 and 7.1) | 0 | 486 |
| The same | harsh | 2 | 210 | 18,843 | 6.4 (3.9 and 8.4) | 63 | 4,675 |

The runs of 0a6a2e76 have seeds 11 and 12 twice and 13 once, with 97 power losses, 11472 handler runs and 9540 subscriber actions. The first four ended before or during their final surveys, for the violation and the first row below.
The goal of 1.5 overtaken in 1,000 is missed. This load is not that of the previous check, so the two figures do not compare.

No run reverted, repeated, silently skipped or handed out an expired order within the assumptions, and none missed a deadline.
Two harsh runs each had one reversal that the checker counts as outside the assumption. That of 0a6a2e76 was not traced, since a passing run keeps no history; it may be R101.
In the other, a station ran a postdated command below a setpoint of its lost disk. It had been restored from an image into a partition, while two of three witnesses lacked that setpoint, which is a documented exception.
`test/upgrade/drill.py` passes from 4abc533 to 0a6a2e76, with 21 peers and 212 orders. Two runs of the uniform fleet (16 peers, 240 s) had 156 faults, 18,044 deliveries and no violation.

The ordinary load's overtaken orders were traced in the first two runs. In 20 cases, both orders were published within 0.1 s of each other, 19 of them at different desks. The load makes such a pair every 12 s.

## The violation

A station with a disk cap and without a consumer reported a pruned head of its group as `held` (`awaits_body`) for good, without the alarm `no_consumer`. It is fixed in d44a0a51, whose runs pass.

## Documented behavior that the first rules flagged

| Observation | Rule now |
|---|---|
| A cap of 1 MiB is below the heads. An MQTT station then reports `disk_cap_exceeded`, and at the others `current` succeeds with pruned payloads | Allowed only for such a cap |
| An observer at a capped station misses up to 248 orders of a backlog, since the cap keeps nothing for it | There it must get only the whole, superseded ones |
| A handler ends after its disk was lost. The new disk accepts its result, and then repeats the setpoint as `attempt` 2 | A bridge's acknowledgement counts only after a handout on that disk |
| A desk with a truncated log drafts below its damaged entries | Such entries, and a recovering second desk, are exempt from `rank` |

## Changes to the checker

- **Narrowed:** wiped witnesses excuse an image only if most of them had lost their tokens at one time, before the image was confirmed.
- **Narrowed:** a revoked device may skip only an order that needs the witnesses or a supplement, or could still be waiting at the next rotation or at its stop.
- It asked an endpoint that does not exist for unresolved orders, and so never saw one.
- The publisher took the status `unavailable` for a success. In one run, four faults then destroyed all four copies of such an order within 2 s, just after a rotation had omitted it. It now publishes again.
- `go test` cached the result when only the product had changed. The test now reads the metadata of the sources.

## Not checked

Wrong clocks at peers, faults at the first desk, changes of groups, renamed consumers, `order cancel` without `--tombstone`, `coverage --applied`, slow links together with bridges, consumers at peers of 4abc533,
a kill of the subscriber, and a power loss of the bridge's and the broker's files. So these runs cannot show G47, K90, R102, R103 or R106.

## Repeated after starts, shared syncs and own orders

`test/promises/check.sh PROGRAM SEED 5m -old-executable OLD` with 9a6a1ac3 and relays of 4abc533, on seeds 101 and 202. No run had a violation, or a case outside the assumptions.

| Load | Faults | Handed to consumers | `overtaken` in 1,000 targeted deliveries | Held for witnesses | `fenced` |
|---|---|---|---|---|---|
| Ordinary | 68 | 20,747 | 7.4 and 6.9 | 0 | 412 |
| Harsh | 244 | 28,189 | 8.1 and 7.4 | 24 | 5,393 |

**`overtaken` is four times the 1.7 of 0a6a2e76 under the ordinary load, and the cause is not traced.** Those runs had other seeds and a busier machine.
A run of 0a6a2e76 on seed 101 stopped at the violation above, before it had counted. One guess is that a faster handout leaves less time for a rival order of the other desk to arrive.

## With Modbus, the console, tunnels and changes of groups

| Path | How it is driven | What is required |
|---|---|---|
| Modbus | A PLC in the test, whose register holds an order's number. 3% of its replies are lost, and 3% of the writes refused | The rules of any equipment |
| Console | The control room's desk drafts and proposes there, and three processes of `sign --console` answer. It is killed at intervals, and some proposals stay one signature short | Nothing accepted is lost, `published` is a confirmation, and each order has one event |
| Tunnels | Every seventh peer has no UDP. A forwarder delays each read like a packet at 20% loss, and acknowledges it like a proxy | The same deadlines |
| Groups | Stations join and leave a third group by system orders, during their faults | No order of that group outside a membership, no command from before it, none skipped at the final members, and no effect on other orders |

A bridge that writes again after a lost reply, and a station that does not fence a joined group, each failed the check in its first run of 50 s.

Real processes. The long runs have 20 peers, power loss and relays of 4abc533, and last 4 or 5 minutes. The short form is that of `go test`, and takes 40 to 77 s.

| Runs | Faults | Targeted deliveries | By the console | Changes of groups | Modbus writes | `overtaken` (signed after the command had run) | Late | Other violations |
|---|---|---|---|---|---|---|---|---|
| 8 long, before the fix of the tunnels | 655 | 59,288 | 685 | 169 | 5,922 | 297 (185) | 17 | 0 |
| 42 short, before it | 1,162 | 23,516 | 555 | 209 | 1,197 | 60 (31) | 0 | 0 |
| Harsh, seeds 351 to 353, 84b491b3 | 324 | 28,497 | 281 | 92 | 2,185 | 199 (139) | 2 | 0 |
| Ordinary, seed 361, 84b491b3 | 34 | 6,233 | 103 | 11 | 957 | 0 | 0 | 0 |
| Short, seeds 431 to 460, 84b491b3 | 852 | 16,720 | 384 | 154 | 808 | 18 (8) | 0 | 0 |
| Both loads, seeds 371 and 372, 3 minutes, a8075f16 | 236 | 18,744 | 263 | 49 | not counted | 55 (33) | see below | 1 bridge ended |

Two runs had reversals outside the assumption, at four stations. The three that were traced had been wiped in a partition with two witnesses that lacked the unconfirmed successor.

- **17 late orders at one tunneled station.** It had no link to the only running witness for about 55 s. That fits a tunnel that had stalled beyond the forwarder, which stayed open until it had been unused for a minute.
  A tunnel that answers no ping for 10 s is now dialed again. The cause is inferred: 14 attempts to repeat the case failed.
- **A Modbus bridge exited after a wipe,** so its station missed 22 deadlines. One of its requests had opened the name again, and another, with the old epoch, took that for a second process.
  The client now repeats such a request. `TestOnlyAnotherProcessReplacesAConsumer` failed before that, and no long run has followed.
- **2 late orders of 64 KiB,** after 35 and 39 s, at a tunneled station that was catching up from an empty disk (R131).

The counts above follow seven corrections of the checker, each after a run had failed and its history was read:

| Report | Why the product was right |
|---|---|
| A late order of the third group | The station had joined after its delivery |
| `no_neighbors` for 0.2 s | A new certificate replaces the sessions |
| A tunneled station's backlog was late | A third peer's fetch had made old orders count as live, as it once did on slow links |
| `orders_unavailable` | The only holder of the bodies could send their headers, but not receive |
| A fenced command | The disk was full when the station learned the time, so a later start dated the fence |
| Setpoints that waited for the witnesses | The wiped station was killed before it learned the time, so they preceded its fence |
| Another such setpoint | It was signed before the wipe, and its fast clock dated it within the start's first 2 s |

A busy console uses up its peer's limit of surveys, so each `coverage` there took 10 to 40 s. The final surveys therefore run at the second desk.

### Seeds 501 and 502: six late orders at stations without UDP

Real processes, the long form, with the program of a726673f (built before that commit's rebase). **Harsh 502 failed.** No run had a wrong action or a case outside the assumptions.

| Run | Faults | Targeted deliveries | By the console | Changes of groups | Modbus writes | `overtaken` (signed after the command had run) | Worst live, catch-up | Late | Other violations |
|---|---|---|---|---|---|---|---|---|---|
| Ordinary 501 | 34 | 6,035 | 103 | 11 | 812 | 0 | 4.5 s, 10.1 s | 0 | 0 |
| Harsh 501 | 114 | 10,026 | 103 | 32 | 742 | 61 (46) | 20.4 s, 99.5 s | 0 | 0 |
| Ordinary 502 | 34 | 6,036 | 103 | 11 | 898 | 0 | 5.0 s, 5.1 s | 0 | 0 |
| Harsh 502 | 116 | 11,158 | 95 | 33 | 878 | 41 (33) | 43.8 s, 85.2 s | 6 | 0 |

All six were at the two tunneled stations, 6 and 13, whose only paths are TCP connections to the three witnesses 0, 1 and 2. The first peers with UDP had each order within 0.5 s. Times are seconds of the run.

| Order, bytes | Peer | Published | Took | Faults | Where the time went |
|---|---|---|---|---|---|
| d7353411, 57,345 | 13 | 45.2 | over 34.8 s | A desk returned from a partition at 42.7 with four orders of 55 to 66 kB. Witness 1 was killed at 51.7, and witness 2 at 62.3 | The intact station got 42 other orders in the 30 s, ten of them above 50 kB, at 24 kB/s. Several were newer |
| b64fd2cf, 64,917 | 6 | 148.9 | 33.3 s | A start on an empty disk at 142.7. Witness 1 was down until 167.4 and partitioned from 173.4; witness 2 was down from 167.4 | It caught up at 18 kB/s, and had no neighbor at 157.7 and at 171.4. The order came in one batch of 16, 9 s after the next link |
| 157c061d, 65,536 | 13 | 171.2 | 33.6 s | A start on an empty disk at 167.9. Witness 1 was partitioned from 173.4 to 184.5, and killed at 196.8. Witness 2 was down until 184.9, and from 187.5 to 201.9. A rotation at 189.6 | It changed to tunnels at 172.5, and reported `no_neighbors` until 180.9. Only 75 kB were delivered by 197, and then 808 kB in 12 s |
| 0441cfa0, 65,536 | 13 | 174.2 | 34.9 s | The same | The same. Its header was there by 185.9, when the command was reported as `fenced` |
| 85106af6, 57,454 | 13 | 175.8 | 32.8 s | The same | The same |
| 5d9b2e15, 25,398 | 13 | 293.0 | 43.8 s to the actuator | A start with a damaged log at 292.2, before the recovery from the empty disk had ended. Witness 1 was down until 331.0 | It was in the log after 5.2 s. As a setpoint backdated by 15 days it waited for the fence, which closed at about 337, after 1.5 MB at 36 kB/s. Setpoints with a current date ran from 305.2 |

**The order that "never arrived" was late, not lost.** The check says that of one disk, and wiped this one at 80.0, 4.8 s after the deadline. The station had reported since 75.3 that it was not `synchronized`.
A higher order of the subject had reached it at 59.6. Witness 0 had the late order throughout, and the station delivered it at 322.4, after a second wipe and a restart.

The common cause is R131: a lossy tunnel carries little, and the faults left one or two of three. That row now covers bursts at an intact station, and the wait for the fence. The product and the check are unchanged.
Simulated on 4G at 20% loss, seeds 0 to 2: of 12 orders of 64 KiB, 6 to 10 are late with one listener, 0 to 1 with two, and none with three. Of 6 during a catch-up of 200 orders, 3 to 5 are late with one listener, and none with more.
`TestStationWithOneTunnelGetsNewLargeOrdersInTime` has both cases as expected failures, and requires that each passes with UDP.

The logs have no packets, so these points are open:

- Why the scheduler served newer large orders before d7353411, also before it was superseded.
- Why peer 6 lost all links while witness 0 was up. Its batch of 16 fits the bounded wait after an outage, so that wait may have held a body that had arrived in time.
- Why peer 13 delivered only 3 kB/s until 197. Partial bodies are not logged.
- That the backlog delayed the fence is inferred from the times. No test reproduces that case.
