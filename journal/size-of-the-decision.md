# The size of the new decision

The design review estimated 2,700 source lines for the mechanisms that replace 11,200. The budget was 3,500, and 5,000 at most.
They take about 8,400. This entry says where the lines are, and what could go. It changes nothing but dead code.

## Measured lines

Whole files without tests, with comments and blank lines (`git grep -c ''`), at 4abc533 and after the switch.
A file that only changed is omitted, unless a row names it. About a quarter of the lines of the six new packages are comments or blank.

| Mechanism | New | Lines | Replaces | Lines | Estimate |
|---|---|---:|---|---:|---:|
| The decision | `decision` | 468 | `eligibility`, `peer/{eligibility,incomplete}` | 222 | |
| Cursors, results, retries, names | `actuator`, `peer/actuators` | 2,786 | 26 deleted files of `delivery` | 3,885 | 1,100 |
| Time | `knowntime`, `witness/{issuetime,probe}` | 550 | `witness/{clock,expiry,third_clock,steps,postdated}`, `peer/clocks` | 866 | 250 |
| Registration | `registration`, `witness/server` | 749 | `witness/{counter,counter_state,statements}` | 784 | 250 |
| Fence | `fence`, `witness/{start,exchange,heads}`, `peer/evidence` | 1,227 | 12 files of `witness` for listings, inquiries and snapshots, `daemon/recovery` | 2,186 | 450 |
| Heads | `heads`, `orderset/{heads,series,commands}`, `peer/{heads,orders}` | 1,685 | 4 files of `reconcile`, `daemon/refetch`, `transfer/refetched`, `orderset/successors` | 1,261 | 150 |
| Lower orders, saved headers | `successor/{lower,journal}` | 280 | `successor/{later,incomplete}`, part of `pending` | 98 | |
| Ranks | (`record/rank`) | | `witness/{discount*,corrections,disputes,revision}`, `orderset/discount`, `chain/backdated` | 923 | 150 |
| Journal | `node/journal`, `store/journal`, `daemon/disk_journal`, `peer/journal` | 695 | one file for each state | | |
| **Total** | | **8,440** | | **10,225** | |

The migration (562 lines) and the observers (352) come on top, and the MQTT bridge is not counted on either side.
`internal/protocol` and `internal/node` together have 57,900 lines, against 57,100 at 4abc533. That includes 900 new lines for surveys.
**So the switch has saved no code. It has moved the decision into 468 lines that can be checked exhaustively.**

The estimate was wrong in three ways:

- It counted the rules, and not their protocols. Time, registration and heads each need messages, retries, budgets and a server.
- It gave heads 150 lines, as if the existing reconciliation could carry them. They got a second reconciliation and a second index.
- It assumed one actuator with one ID. Names, filters, views, retries and reports stayed, and they are most of `actuator`.

## A later count

The same files at 5eb892c2, by the rows above: 490, 3,580, 648, 1,177, 1,386, 1,998, 320 and 696, which is **10,295** lines. Floors, reservations, reported values and the replacement of witnesses have been added to them.
Starts without sessions (`starts`, `witness/{carrier,future_fence}`) and `daemon/hardware_clock` add 1,198, and the migration 504.

## What could be deleted or merged

The savings are estimates from the sizes of the functions. None was tried.

| Concept | Saves | Costs |
|---|---:|---|
| **Witnesses must be configured.** Neighbors never stand in: `AreNeighbors` in three packages, the settling time, the exception for an unregistered disk | 150 | A lone peer or a first witness needs `recovery close` after a wipe. Neighbors keep only their own heads, so their answers prove little today |
| **A witness is declared in its configuration**, and not by a station's request: `IsNamed`, `IsWitness`, `HandleNamed`, `isAccepted`, the second scope of a recovery | 150 | One more setting, and a refusal if it is missing. It also ends the power of any enrolled device to make a peer copy the fleet |
| **No copy from the fleet.** Witnesses that have all lost their disks wait for `recovery close`, and stations then offer their heads, as they do anyway: `copyFromFleet`, `areWitnessesExhausted`, `HasHistory` | 120 | An operator's step after a rare disaster. A new network needs the exhaustion rule for never-run witnesses, or a first witness without witnesses |
| **One request for the time, the token and the fingerprint of the heads**, with one retry state for each witness in place of three | 200 | A second wire format beside the time messages that earlier releases need. Saves round trips on long paths |
| **One date for a fence**: dated once, when a majority has answered the registration. No provisional date, correction, withdrawal or lowering | 100 | A station that is wiped and reboots without witnesses fences the commands between the two starts. Four of the seven bugs in [the review](review-of-the-evidence.md) were in these rules |
| **No first fence.** A never-run device fences like a wiped one | 60 | Its setpoints start at attempt 2, and it needs a majority |
| **Heads as a range of the existing reconciliation**, keyed by rank | 500 | A change of the wire format, and the fence would wait for a whole range and not pass rank by rank. The riskiest of these |
| **No passing by rank.** A fence is open or closed | 80 | On a slow link with thousands of heads, the first setpoint waits for the last header |
| **No token pages.** A wiped witness refuses a serial number until that has registered with the others | 170 | It needs a way to ask its peers for one token, or its vote is missing for one start of each station |
| **One actuator for each subject.** A name is only a lease, and a change of filters is a fence of the whole device: views, displacement, fences of single actuators | 350 | Two programs cannot both act on a subject, and a change of groups repeats all setpoints. The design review proposed it |
| **One priority** for handouts, by arrival | 100 | A new order can wait behind a backlog of repetitions |
| **No names of lower orders** | 200 | Simulated: 265 in place of 153 overtaken commands in 198,000 deliveries |
| The released state of the successors, and the migration, after one release | 600 | Older data must pass through this release |

All of them together save about 2,200 of the 8,440 lines, and 600 of the migration. So 5,000 is out of reach without giving up a promise, and about 6,200 is the floor of this design.
The first three are the best trade: they remove every state in which a peer infers its role, which is where the mutual waits were found.

Deleted as dead code: `successor.DecodeSavedHeaders`, and the unused targets of `IsCursorInvalid`.
