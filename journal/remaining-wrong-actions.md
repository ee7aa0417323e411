# The fixes that were left to try

A [review](review-of-the-last-wrong-actions.md) had named one untried fix each for K16, K90, R102 and R103. All four were built. Only R102 is closed; the others keep a narrower row.
"Table" is [What no design can prevent](../docs/decision.md#what-no-design-can-prevent). Each new test was seen to fail without its change.
A [later review](review-of-the-last-fixes.md) changed the fixes of K16 and R103.

## R102: a cancellation that repeats a replaced setpoint

| Option | Outcome |
|---|---|
| Always a tombstone | Equipment that has moved would stay, and older stations refuse tombstones |
| Operators' peers query all witnesses all the time | Traffic for a rare command, and no help at other peers |
| **A comparison on request** | Chosen. The peer needs a checkpoint from after the request from every witness. It adds no message |

It waits for each witness's next slot of 2 s. With one witness down it waits 8 s and drafts a tombstone, where it used to repeat the setpoint.
Two more causes turned up. `order cancel` read the log *before* its wait. And a checkpoint is satisfied by headers, while the log lists only complete orders:
the first version missed a correction of 64 kB on 2 of 3 simulated seeds.

A correction that has reached no witness equals one that was never published. Its `publish` has failed, the cancellation is a signed order whose payload the signers see, and the threat model lists the case.

## R103: a name that returns

A consumer can state its `equipment`, and the bridges hash their handler's arguments, their broker and topic prefix, or their map's path.
A name that is opened adopts the cursors of the other names of its equipment, and a deleted name leaves them its own.

- Replacing the other name's process was rejected: two services would restart each other for good.
- Treating consumers without `equipment` as one was rejected: an actuator beside an older logger would lose commands after each restart.
- The cost: two bridges that differ only in their environment now report a command as `fenced` if one has missed it.

**What remains:** a program on the API that states nothing, or a rename that changes the handler too. An undone rename then makes the same calls as the outage of one of two programs. The table has no such row.
Each name gets a command at most once (`TestNameThatWasServedBesideAnotherGetsTheCommandOfItsAbsenceOnce`). Two names that run at the same time also both get it.

## K16: a bridge and its reaper are both killed

| Mark by which the next bridge finds a survivor | Lost by |
|---|---|
| An inherited lock | Python's `subprocess` and `sudo`, which close descriptors |
| A variable | `env -i` and `sudo`; `/proc` hides it for other users |
| A PID namespace | Nothing, but it needs privileges, or a user namespace in which `sudo` fails |
| **The soft value of `RLIMIT_LOCKS`** | Only a process that sets it, as `pam_limits` can |

Only the last was built. A marked process without a reaper among its ancestors is a survivor, so no file records the attempt. For that, a reaper now stays as long as the services of its successful handler, which costs an idle process for each.
A survivor that the bridge may not signal holds all its subjects, since the mark names none. That case has no test.

**What remains:** a survivor that has reset the limit equals an unrelated process. The table has no such row, and there is no safe response but a service manager or a delegated cgroup.

## K90: a resumed snapshot

The wrong guess was the generation ID: the kernel uses it to reseed its random numbers, and no way was found for an unprivileged process to read it.
But in QEMU 7.2 with Linux 6.1, the real-time clock stays at the present after `loadvm`, while the wall clock, the uptime and the boot ID return.
The daemon reads it before each request of a consumer, and treats a gap of over 5 s as a forward step.

Real processes: the station in an emulated machine (`clocksource=hpet`), and one witness outside. A command is due in the snapshot, runs, and the snapshot is resumed two minutes later, with the witness paused for 5 s. One run each.

| Program | QEMU's `-rtc` | Runs of the command | Afterwards |
|---|---|---|---|
| 32730106 | `clock=host`, the default | 2 | `fenced` |
| With the fix | `clock=host` | **1** | It waits for the time, since two clocks disagree |
| With the fix | `clock=vm` | 2 | `fenced` |

A first series left the witness running. Its last case then ran once, because a packet arrived before the consumer's request. Other hypervisors, and the cost of the read, were not measured.

**What remains:** a machine without such a clock, a gap under 5 s, and an order that was already handed out. The resumed machine then has the state and the clocks of the original.
The table covers that only while no witness has a later token. Otherwise the command is reported (`TestResumedSnapshotReportsACommandThatWasDueInIt`).

## R260: nonces after a snapshot

A random nonce would repeat with the generator's state, and costs 12 to 24 bytes. Broadcasts now use Tink's AES-SIV, whose 16 bytes replace the tag, so no packet grows. HKDF expands the key, so the welcome keeps its size too.

**Sessions have the same fault,** which no row had said (`TestSessionOfAResumedSnapshotReusesNoKeystream`). Their cipher is fixed by the link to earlier releases.
Negotiating AES-SIV between new peers is left to try. It would need two passes over each packet at the hubs.

## Not changed

None of these is in the table, except L42 as its fourth row.

| ID | The two histories | Response |
|---|---|---|
| L42 | An outage in which a station sends nothing, and a quiet network. [Two waits were measured](bugs/L42-idle-link-hides-an-outage.md) | It learns of the rotation within 30 s: `TestStationRefusesRemovedKeysSoonAfterAnUnnoticedOutage` |
| N4, K74 | A leech, and a neighbor that keeps losing its disk | A quota and a report: `TestMeteredLeafNamesTheNeighborThatKeepsFetchingItsLog` |
| X2 | Two silent addresses of one witness, or of two | It waits, and named keys end that: `TestPinsLimitTheQuorumOfWitnessesWithSeveralAddresses` |
| R104 | A device that names a metered peer by mistake, and a station behind a metered gateway | None without a disk cap. Witnesses that are [declared](size-of-the-decision.md#what-could-be-deleted-or-merged) would fix it, but a missing declaration would hold every station's commands after the upgrade |
| D103 | None: earlier relays admit one survey in 20 s, and the page takes half of those | The result is late and not wrong. It ends with the upgrade |

## Mutants

All 36 of `decision` (`-mutants`) fail their tests. So did 27 one-line mutants of the rules outside it, each run once and not kept: 4 of ranks, 2 of cancellation, 4 of heads, 5 of time, 4 of registration, 4 of the fence and 4 of MQTT.
The migration, the seal's list and the example subscriber had none.
