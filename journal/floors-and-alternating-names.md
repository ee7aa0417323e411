# The last four wrong actions

## Problem

After the [switch to ranks](decision-function.md), four known issues still undid or repeated an order: G47, R101, R103 and K90. Each had been described as two histories that look alike.
That held for only a part of two of them.

## Floors: G47 and R101

A fence rebuilds a cursor from the heads. Two kinds of orders can be at a cursor and be no head: a command of a former group, and an order that a seal omits.
The fence then ran the setpoint below them. A new consumer name had the defect of G47 too, with no lost disk.

| Option | Why not |
|---|---|
| Any higher command of the subject withholds the setpoint, whatever its targets | A command for one station would keep a fleet-wide setpoint from every wiped station |
| The certificate lists former groups | It cannot say when the station installed it, so later commands of that group would withhold setpoints for good |
| A fence covers every unsealed header that the station has verified | Whoever has M removed keys could send one to any station that has ever had a fence |
| **The rank of such an order is the subject's floor** | Chosen |

A floor belongs to the device, and is registered with its token. It is kept only while it is above the setpoint in force, so the token usually carries none.
A disk that is lost before the rotation has registered no floor, so a witness also lists omitted orders for a fence, and the station verifies their headers.
The decision's own rule for unsealed orders became a floor too, which leaves one rule of three lines.

The price: a wiped station that never got the omitted order withholds the sealed setpoint as well, and reports it. `TestUnsealedSuccessorSupersedesOnlyOnceItIsAdopted` had asserted
that it runs. Beyond 20 floors, the lowest in the token applies to all subjects, which can withhold unrelated older setpoints after a wipe. That is reported too.

A new disk with other groups, such as a spare's, has no earlier start that could record a floor. So the token also carries the commands that leaving a group would make floors, as far as it has room.
Merging those would withhold setpoints after every ordinary wipe. G47 therefore remains for a station with over 20 of them that changes its disk and its groups at once.
The complete fix is to ask the witnesses for the heads of the groups in the later token's certificate, which changes the request for heads and its digest.

The exhaustive check has floors: 4.1 million states with groups and renames, 17.5 million with groups and wipes (`-full`), and a mutant for each half of the rule.
The second found one history, which it now excuses as an order that no witness supplies: a station leaves a group during its fence and rejoins it, and a new, lower command precedes that group's setpoint.

## Names that alternate: R103

A consumer that is renamed back and forth makes the same calls as two periodic consumers. The station took both for two, and repeated commands. It now takes both for one,
since a reported skip is safer. `TestNamesThatAlternateRunEachCommandOnce` has both histories.

A fence by time at each return was rejected: two periodic consumers would then run no command at all. The returning name adopts the other's cursors instead, so exactly one runs each command.
Names that were once served together are two actuators. If one of them later replaces the other, nothing tells that from an outage; the manual lists that case.

## Resumed snapshots: K90

The station asked for the time only once all its earlier links had failed, and an idle link to a silent peer fails late. Asking on every new link would let a neighbor hold the actuators by reconnecting.
It now also asks when a command for it arrives and no earlier link has been heard since the newest one opened. A neighbor cannot invent commands, so it gains at most 5 s for each.

That fixed none of the three seeds. The probe did begin a start, but the start's wait ended 0.3 s before the dispute of the clocks, during which the snapshot's synchronized clock served, and dated the fence too early.
A clock that the witnesses have outvoted no longer serves during a dispute.

## The signed predecessor: built and dropped

On real processes, 0.7 and 1.0 in 1,000 deliveries were [overtaken avoidably](promise-check-ranks.md). With the branch that ends at 0053bc34, a command waits for the order that its author knew.
Simulated with its `BenchmarkOvertakenOrders`: 32 peers, 20% loss, 50 orders a minute, 35% commands, half of the subjects targeted, a new partition every 5 to 45 s, 10 seeds, 72,927 deliveries in each row.

| Desks | Relays name lower orders | Signed predecessor | `overtaken` in 1,000 | Of those, known to the command's desk |
|---|---|---|---:|---:|
| One room | no | no | 3.76 | 1.80 |
| One room | no | yes | 1.60 | 0 |
| One room | yes | no | 0.80 | 0 |
| One room | yes | yes | 0.99 | 0 |
| Split | yes | no | 3.21 | 0.01 |
| Split | yes | yes | 3.74 | 0 |

The names alone leave 1 avoidable delivery, so the predecessor adds nothing beyond the spread: one late order is up to 27 deliveries, or 0.37. It cannot replace them either, since they also cover
an order that another desk published a moment earlier. Partitions that heal within 3 s of the last order gave 0 of 38,880 either way.
So the simulation does not reproduce the avoidable part of the real runs, and the branch remains the fix to try there.

The rest is an order that the command's desk lacked, and that no relay on its path had. A station could wait for that only by delaying every command for the length of a partition.

## Scanning in batches

A rotation or a fence evaluated all subjects in one step. A scan now takes 1,024 at a time, between other events. With 120,000 subjects and 64 actuators
(`BenchmarkActuatorsOfALargeStation`, on a busy machine), the longest step fell from 1,040 ms to 47 ms, which includes listing the subjects. The total is unchanged.
Opening a consumer, its status and pruning still finish a scan at once, because they read all subjects.

## Size

None of the [larger cuts](size-of-the-decision.md) within the decision was made. Without names of lower orders, `overtaken` doubles even with the predecessor. Each of the others removes a documented behavior:
first attempts at a new device, two consumers for a subject, or new orders ahead of a backlog.
