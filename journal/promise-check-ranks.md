# The independent promise check of ranks, cursors and fences

A tester (a model) that wrote none of the design recorded real processes under faults, and checked the records with its own rules.
All figures are measured on real processes, on one busy machine. The tester wrote the fixes below, so those have had no independent check.

## Method

Each run has 32 daemons in network namespaces, with 20% loss: two desks, three witnesses, and 27 stations, three of them on 200 kbit/s links.
Every peer has an API consumer and a `consumer exec` bridge. A run lasts 3 to 5 minutes, and then waits for the fleet to settle. No kernel clock is synchronized.

- **Orders.** About 50 a minute on 60 subjects, of which two get a third. 35% are commands, 20% expire within 90 s, and 45% target groups or devices. Payloads reach 64 kB. One in ten is followed within 3 s by the other desk.
- **Ordinary load,** modelled on that of the finds at 4abc533: a kill, pause, link outage, partition, power loss, wipe, backup or disk image every 5 to 15 s. With *one control room*, partitions, pauses and link outages spare the desks. With *split desks* they do not.
- **Harsh load.** A fault every 3 to 7 s. It adds wiped and dead witnesses, `recovery close`, damaged and old journals, full disks, renamed consumers, changes of groups, restarts of the fleet, wrong clocks at desks, stations and one witness,
  slow signing, tombstones, rotations with supplements, and heads that are 37 to 100 days old.

The checker decodes ranks, kinds and targets from the signed files, and uses no code of the product. A *delivery* is a pair of an order and a device that it targets.

| Promise | The checker requires, across all disks and consumer names of a device |
|---|---|
| Authentic, once, durable | Each confirmed order is once in every final log with its payload, and no under-signed one anywhere |
| An actuator never goes back | No handout follows one of a higher rank, or a successor in the log; handlers of a subject do not overlap |
| A command runs at most once | No second handout; a setpoint repeats only after a failure or a discontinuity, and never as `attempt` 1 |
| Expiry, issue time and targets | No handout after the true expiry, of a postdated command, of a tombstone, or for other targets |
| The order in force is never lost | It is applied again after each loss or new name; `current` and the heads of desks and witnesses are exact |
| Nothing is skipped silently | Each order without a handout has a reason that the record justifies, and a final receipt that is `skipped` or `failed` |
| No answer claims more than is known | Each receipt, status of `publish` and success of `coverage --applied` agrees with the record |
| Drafting with `--data` or `--known` | The order outranks those that the desk held, whatever its clock says |
| Deadlines | 30 s without a fault at the station or the entry peer, and otherwise 120 s after the last one |

## Counts

The runs used nine builds from 4079adfa to d52c7918, as fixes landed. The total includes two runs with only partitions.

| Load | Runs | Faults | Deliveries | `overtaken` | `fenced` | `held_for_witness` | Later than 30 s |
|---|---|---|---|---|---|---|---|
| Ordinary, one control room | 9 | 238 | 44,417 | 125 | 125 | 11 | 295 |
| Ordinary, split desks | 4 | 91 | 17,357 | 230 | 34 | 4 | 102 |
| Harsh | 28 | 1,455 | 138,288 | 625 | 5,173 | 2,061 | 1,229 |
| Total | 43 | 1,803 | 210,693 | 996 | 5,332 | 2,077 | 1,626 |
| Of those at d52c7918, after the fixes | 7 | 322 | 32,651 | 146 | 1,025 | 290 | 250 |

That is 9,054 orders, 205,446 handouts and 1,368,000 states in receipts. `fenced` counts deliveries that never ran; `held_for_witness` those that a log entry or a receipt showed as held for the time, a fence or a confirmation.
The delay from `publish` to the first handout has a median of 0.19 s. Every late handout followed a fault or waited for unreachable witnesses. 26 deliveries took over 30 s after the last fault at the station or the entry peer, and none over 120 s.

**The ordinary loads had no violation.** The same checker and seeds find these at 4abc533:

| Load | Deliveries | Violations at 4abc533 | Also skipped after a later command | Now `overtaken` |
|---|---|---|---|---|
| One control room | 10,711 | 62 reverted | 19 | 90 of 10,743 |
| Split desks | 8,721 | 77 reverted, 3 false receipts | 32 | 106 of 8,721 |
| Harsh | 5,227 | 88 reverted, 158 commands before their issue time, 108 setpoints not applied again, 26 repetitions as `attempt` 1, 19 outranked corrections | 12 | |

## The goal for `overtaken` is missed

The goal is fewer than 1.5 in 1,000. The ordinary load has **2.8** with one control room (0 to 9.1 by seed), and **13.3** with split desks (1.6 to 24.5).
So on the same seeds, about as many deliveries are now overtaken as were reversed or skipped before. They are reported instead of wrong.

| Cause | One control room | Split desks |
|---|---|---|
| The lower order was published after the command, mostly because its desk's daemon was down. Five orders make up all of these | 93 | 0 |
| The command's entry peer lacked the lower order, across a partition or an outage | 0 | 212 |
| The entry peer had it, but the station's source did not name it | 32 | 18 |

No rule at a station can prevent the first two rows. The third is 0.7 and 1.0 in 1,000. In the traced cases a partition had just healed: a relay fetched the command first,
and pushed it on before it had the lower order, which followed within a second.

- **Tried and dropped** (4a9250e8): a command that is over 2 s old on arrival waits 1 s. With partitions only, that row fell from 15 of 10,631 to 10 of 10,703, which is within the spread of seeds.
- **Not built:** forwarding unverified names lets one hostile peer delay a command everywhere. Deferring the envelope until the named headers arrive lets a header without a body block a command.
  A predecessor's ID in the signed order would have neither defect.

## Violations

All occurred under the harsh load.

| Count | Fault and cause | Test of the fix |
|---|---|---|
| 1 reverted | A rotation omitted an order that had run, and the consumer was renamed. The fence ignored unsealed orders, so the lower setpoint ran. The first fix moved the cursor under an undated fence, and looked only at the highest order; the lab found both | `TestNewNameDoesNotUndoAnOrderThatASealOmits` |
| 562 false receipts | A seal rightly omits displaced orders from before its window. Their receipts became `held`, `unsealed` for good | `TestOrderThatASealOmitsIsHeldOnlyIfAnAdoptionCouldRunIt` |
| 6 false reasons | A withheld setpoint that was over a day old had no record, so the next command made it `overtaken`, with a lasting problem | `TestWithheldSetpointOfAnyAgeStaysFencedAfterANewCommand` |
| 5 handouts up to 1.7 s after a successor's log entry | The recorder took its timestamps under a lock that a write held, so these prove nothing; none recurred without it. Reading the code for the first one found a real gap: an order that was superseded or expired during the read of its payload was still delivered | `TestCommandThatEndsDuringTheReadOfItsPayloadIsNotDelivered` |
| 33 setpoints again as `attempt` 1 | A postdated setpoint runs at once, so a disk can be lost before its issue time. That equals a station that never had it | None; the manual states it |
| 1 missing report | A station ran two commands, left the group of the higher one, and then left and rejoined that of the lower one. The lower one's report as `overtaken` ended, and its receipt said `applied` again. It had run, but the receipt of a highest order also states that the equipment ends there. The return fenced it, and only the status `overtaken` was checked | `TestCommandStaysOvertakenAfterTheReturnToItsGroup`, by another author |

Two results are documented behavior:

- A disk image of which no answering witness had a record repeated 10 commands, reverted 4 orders, and gave 85 setpoints `attempt` 1 again. Each time a majority of the witnesses was down, cut off or wiped.
- One station's clock and one witness's were 2 hours fast, against two right ones. With that tie the station held 13 orders to the end, and reported `time_unknown`.

The first checker also flagged what the manual allows: a command that stops waiting 10 s before its expiry, a setpoint below an unsealed order, and `coverage --applied` for a tombstone. Each got an exemption after its trace was read.

## Not checked

The MQTT bridge, observers, options other than the defaults, hostile peers, pins, revocations, disk caps, mixed releases, and links below 200 kbit/s.
At stations whose groups changed, only handouts, `applied` receipts and the final state were checked, and their deliveries are not counted.
A wipe between a rotation that omits an order and its supplement lets the lower setpoint run, since no witness supplies the omitted one. These runs did not hit that.
That was R101, which [floors](floors-and-alternating-names.md) have fixed.
