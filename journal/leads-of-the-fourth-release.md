# Leads of the fourth release and its fixes

Independent testers (models) of 29166018 and of the fixes since then left these suspicions, for which they had no time.
None is a confirmed bug, and none has been examined since. Later fixes may have ended some.

## The core

- A subject is outside the consumer's filter while the station leaves the group of its last command. No floor is raised, so after a wipe the lower setpoint undoes that command (seen once; near B1207).
- A device's command stays `applied` and the station `ok` after a former group's setpoint has followed it (seen again; the cause of B1206).
- A wiped station whose two reachable witnesses still lacked its old head's body was no longer `recovering` and ran nothing for over 24 s (seen once).
- After the 513th revocation is refused, `publish` advises a rotation, but `sign` refuses that rotation and advises publishing the revocation, or `rotation abandon` (seen once).
- A demoted operator's peer keeps the journal key `heads`, so `HasAllHeads` stays true while it drops old heads. Not run.
- A fast clock also leaves `Cursor.StartedAt` in the future, so a later fence would not repeat that setpoint. Not run.
- A pruned old head while all witnesses are down; pins and forks with floors; `recovery close`.

## Groups and bundles

- B2701 with an order that a seal omits, and B2702 with a tombstone or through a bundle.
- `completeJoin` does nothing after any refused order.
- Joins on radio cells, read errors of `log/retired`, and pins with group floors were not run.

## Clients and connectors

These come from reading, and were not run.

- The Modbus bridge stops rereading a setpoint with an expiry while the time is unknown, without an alarm.
- `NextRequest` could exceed 16 KiB only with reservations of three priorities, over 165 results in all.
- `hasLaterCommand` compares issue times, so a higher command with a raised version and an earlier issue time preempts nothing, and waits for the attempt's timeout.
- `recheckOrder` of the Modbus bridge ignores `held: unsealed` and a change of groups, and `isOutdated` of the Go client ignores `targeted`.
- `--max-attempts` counts the attempts of a fence and of a lost reservation, so with 2, a setpoint gets no retry after a wipe.
- With `--group` and a higher order of another group, the example subscriber fails a valid setpoint for good if it asks during the daemon's start.
- The console drops a drift at a consumer with `--group` if another group of the device has a higher order (`interpretResult`).
- After a pin, an open proposal of the same generation keeps the false branch's signers by name, and ignores their true signatures (`addSignatures`).
- On a full disk, the console cannot save the webhook's cursor, and should post one event every second.
- Not tried: RTU, a power loss that drops unsynced writes, delegated cgroups, handlers of other users, client certificates, and the limit of 256 MiB of events.

## Handouts and bridges

- `CheckHandout` says `valid` for an order that was dismissed during its attempt. If that attempt is returned `unstarted`, `releaseHandout` clears the dismissal.
- `appendDeferred` gives a range its highest attempt, so `--max-attempts` can end an observer's order early.
- A unit that takes function 6 at one register and only 16 at another fails a command unwritten, since 16 never falls back to 6.
- A retry after a start does not wait for the catch-up (journal/one-check-of-a-handout.md). Try a slow link.
- Not tried: the walkthrough of docs/modbus.md, `examples/handler.sh`, coils and floats, and the new examples at the old daemon.

## The operator's tools

Seen once, without a script:

- While `receipts/states` is unreadable, `state --survey` fails altogether. The saved results survive.
- `device enroll --out` and `rotation confirm --out` overwrite a chain or a signed rotation, and `chain export --out` a signed rotation. This is the kind of B1905.
- `rotation erase` destroys a file that has a dropped key and then a current one.

Not tried: a read error of `log/retired` in `findRetired`; a supplement of over 1,024 orders, whose records take effect one at a time; `courier pack` at a peer with a fork alarm;
a reused unit that keeps `ordered-witnesses`; `wasValidAtUpgrade`; `unsealed_orders` after an upgrade; the package under systemd. `doctor` was only read.

## Saved results

- `order.failed` for a wiped station's command omits that it had reported `applied` (seen).
- Not run: clocks that go back, overlapping surveys, pins, and a load. `lostUntil` is the operator's own clock, so a restore with a slow clock may hide the alarm.
- A restore that overwrites a running console's database, against the manual, silently ends its webhook (seen three times).
- A setpoint whose successor a seal omits is withheld as `overtaken`, as documented. `status` and `consumer list` explain that by "a higher command of its subject was handed out first", although there was no command and no handout (seen once).

## Paths and witnesses

- A wiped witness that no station has named since its recovery, and then loses another witness, confirms no station. 29166018 does the same; compare B2204.
- In one such run, w1 reported `fence_open` after the revocation although it had never lost a disk: its first fence may have rested on w3 alone.
- One radio station showed `no_neighbors` while `served`, once, after a batch at 20% loss.
- Not tried: real snapshots, saturated witnesses, handovers with a missing member, `DirectHost` with dual-stack names, over 512 tunnels without links, and retirements in a cell.

## Limits that the fixes' authors named

- B2320 can still occur if no link opens within 10 s of the start's confirmation, or if all neighbors lack the cancellation. Observers are not held.
- B2309 still loses a command, with a report, after crashes that span over 10 s.
- B2307 can raise a drift alarm after an applied command leaves the retention window.
- `status` shows the hold of B2320 only for each order, not under `evidence.awaited`.
- The surveys of provisional results (B2601) are not measured at 60,000 stations.
- A kill between the writes of `receipts.sequence` and of the journal raises the alarm of lost results (B2604).
- The guard of B3007 misses a cancellation that became fully signed while the inbox was disconnected, or that has failed at the first console, and it does not cover a first send.
- A list of witnesses that was drafted elsewhere is not checked for revocations when it is proposed.
- A postdated order interrupts the storing of the rest of its batch.
- After B2801, a station that has met only two of three witnesses behind one host name counts two, so one vote suffices after a revocation.
- After B2806, former witnesses that fail to forward after a handover close a new station's first fence.
- While a fence has no date, every head that a seal omits raises the floor, also a command from after the fence.
- A `failed` result whose reason a receipt omits also loses "will be retried", which the console reads.
- A change of groups at a network's first peer, or at a witness while another is down, and a departure on a radio cell, were not run.
- A batch's wait for its predecessor (B2804) was not run with an outage of over 2 minutes, a fade in a cell, a gateway without its uplink, or a full disk.
- `courier pack` does not say that its bundle cannot end a join, unless it omits an order.

## After the work on speed

Testers' leads, not run unless stated:

- Publishing only the first record of a split supplement runs superseded setpoints (seen).
- A pump behind a gateway skipped 92 commands after an outage and a rotation (once in 19 tries, before commands waited for their signed predecessors).
- Replacing an unreadable staged bundle ignores a refused chain.
- Inboxes lack the console's exemption for orders that are dated ahead.
- The console's timeout of 10 s may starve it in a long queue of publishers.
- An order that arrived in the last 5 s of a pause ran at 1 of 14 stations although it was superseded. That did not repeat.
- A connection that ends during a subscriber's retry may keep the reason "nothing was done".
- Exception 6 in answer to an RTU barrier may precede a slow reply.
- In a cell, `hastenDial` may postpone an assigned dial, and a saved key delays the dial of a standby base by up to 21 s.
- No tester has tried the restarts of slow stations, the starved source, the readers' shortcuts, the clock probe, or the fixes of B3401 to B3801.

Limits that the fixes' authors named, beside those in each journal entry:

- With 40 censors and no witness, UHF misses rose from 749 to 948 over 8 seeds ([slow restarts](slow-restarts.md)).
- The last LTE-M order of a reduced `hostile-hubs` rose from 2.1 s to 4.9 and 7.7 s in two single runs, which were not traced.
- `TestMeteredLeafUploadsNoCatchUpThatARelayServes` fails on 5 of 24 other seeds, and seed 28 of `faults --slow-links` passes only by its random sequence.
- `TestCommandThatEndsDuringTheReadOfItsPayloadIsNotDelivered/expired` failed in 2 of 5 runs on an overloaded host, and in none of 24 later.
- A witness that was absent for over 30 days still claims all heads.
- A consumer's backlog of commands on one subject drains in quadratic time: 4,000 take 48 s.
