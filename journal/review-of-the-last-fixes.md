# Review of the last fixes

A review of [the last fixes of wrong actions](remaining-wrong-actions.md), of [tunnels](tunnels.md) with several connections, and of the tests that changed after 32730106.
Its author wrote none of them. Figures are from real processes on one loaded machine, one run each, unless they say otherwise.

## What broke

| Defect | Fix | Test that fails without it |
|---|---|---|
| K16's mark stayed on a successful handler's service. Once its reaper was killed, the next bridge killed that service. A service manager does the first to one that has left its cgroup | The reaper removes the mark, and exits | `TestNextBridgeKillsNoServiceOfASuccessfulHandler` |
| Any account can read that mark in `/proc` and set it. One such process kept every later bridge from running any order | The wait ends after `--timeout` and 3 s, with an error in the log | `TestUnrelatedProcessOfAnotherUserCannotHoldTheNextBridge` |
| R103's `equipment` made two instances of one handler one. The later one to start skipped a command, as `fenced` | It includes the working directory and the environment, and a map's absolute path | `TestInstancesOfOneHandlerEachGetTheCommandOfTheirOutage` |
| Busy stations filled their proxy, and those that restarted got no orders | Through a proxy, only a stall adds connections | `TestTunnelThroughAProxyAddsConnectionsOnlyAfterAStall` |

Each fix has a cost:

- A survivor of another user can act after that wait, which K16's row now says. Before the mark there was no wait at all.
- Only seven variables of systemd and the shell are ignored. If others differ between two names of one handler, R103 applies as before.
- The proxy's cost is below.

## A shared proxy

40 stations use one tinyproxy with `MaxClients 200`, three listeners and no loss. An order of 30 kB follows every 5 s, and five stations restart.

| Build | Descriptors at one listener | The five are synchronized after |
|---|---|---|
| 32730106, one connection for each tunnel | 61 | 4.2 s |
| Up to 24, by volume | 92; the proxy is full | **over 60 s**, with no neighbor |
| The same without the proxy | 348 | 4.1 s |
| Only after a round trip of over 0.5 s | 68 | 4.1 s |

| Option | Outcome |
|---|---|
| No added connections through a proxy | Not built. At 20% loss, 64 KiB would take 40 to 80 s again |
| Wait for a stall in every tunnel | Simulated at 2% loss, on 8 seeds: a catch-up takes 40 to 69 s instead of 11 to 13, and 5 starts time out instead of none |
| Count a slow dial as a stall | Not built. A full proxy and a mass restart make dials slow |
| **Wait for a stall only through a proxy** | Chosen. At 20% loss, in three runs of `BenchmarkLossyTunnel/tinyproxy`, the catch-up takes 55, 60 and 77 s instead of 50 to 59, and the last 64 KiB during it 10, 12 and 19 s instead of 12 to 19. Before fc348a43 those were 66 s, and 17 to 30 s |

Lossy paths can still fill a proxy (R320). A station that holds all its connections dials no more, so it cannot learn that the proxy is full.

Without a proxy, an added connection costs the listener about 55 kB, which makes about 230 MB at its limit of 4,096. The station's peak was 26 MB instead of 24. Both returned to their idle number of descriptors.
For one order of 8, 16 or 64 KiB, a metered station without loss used 45, 58 and 136 kB in that minute, instead of 19, 40 and 92. That cost remains.

## What held

- **K16.** A bridge that ran as root spared another data directory's survivor, and another user's service with its reaper. `flock` works under the changed limit.
- **K90,** with a mock clock over 7 days. A frozen, coarse, failing or drifting one (500 ppm), `hwclock --systohc` and the 11-minute mode cause no start while a consumer polls.
  A clock in local time causes one when summer time begins, and so does over 5 s of drift between two requests. That costs a start's wait. Clocks on I2C are not read.
  One that is behind the system clock hides a gap up to that offset.
- **R102.** At 20% loss, 11 of 11 cancellations repeated the setpoint, within 2.2 s. With a witness down, the command and the console took 8.1 s, drafted a tombstone and said why, but named no witness.
  With witnesses of 4abc533, all 12 were tombstones, which stations of that release refuse. The draft warns of that, and the upgrade begins with the witnesses.
  The remainder is two equal histories: every answer is the same whether a cut-off peer holds a correction or none exists. It also follows `publish --local` and a witness's lost disk, so its row now says that no witness holds it.
- **R260.** The key has 64 bytes from HKDF, the whole header is associated data, and a short ciphertext is an error. Two packages of Tink's newest release are linked. The stripped ARMv7 binary has 19.6 MB, of 20. The sessions' nonces have their row and test.
- **A reopening that the disk refuses** ended a real bridge before 4a5d25ff, and no longer does (`TestBridgeOutlastsADaemonThatReturnsRestoredWithAFullDisk`).
- The race detector found nothing in the packages of the tunnels and the bridge, or in their process tests.

## Changed tests

The changes up to 2fd669fe were read. Most only share a setup, and several are stricter. These needed a judgement:

| Change | Judgement |
|---|---|
| R282's test cuts the station off from the new witnesses, where it stopped them | Right. With the former steps the command now waits, and runs once (simulated, 3 seeds). A command that is issued *during* that outage runs unregistered, and an image repeats it. That is the [table's](../docs/decision.md#what-no-design-can-prevent) second row, as for a station that has moved |
| A station that has not moved is unconfirmed while its new list is down | Late, and not wrong. The manual states it. A repeat after that list is dead and superseded is the same row, and has no test |
| R131's expected failure has 5,000 orders | The former 2,000 are now asserted |
| The test of one tunnel lost its control run with UDP | It now asserts the harder case, on three seeds |
| R102's marker is gone | See above |
| The promise check accepts a fence after a move without the old witnesses, and a wait for an order that was signed before a start and dated up to 5 s after it | Both are looser. The first applies only to runs with lists, and to no repeated command. It no longer excuses any repeated command by witnesses that lacked it |
| It gives a backlog that needs the witnesses 2 minutes from their return, and a cell's stations the tunnels' rule for backlogs | Looser, and within the promise. A third peer's fetch had made such an order count as live |
| Random histories excused a repeated first attempt of any setpoint that is dated after a disk's loss | **Too loose:** that is every later order. Its earlier run must now precede the loss. 200 seeds of both kinds of history pass |
| They excuse a lower postdated setpoint after the start's wait, and a reported one below a floor | The table's third row, and a report that is required |

R132's expected failure is fragile: its fleet had a timeout on only 4 of 10 simulated seeds.

## Not checked

- A real service manager, `sudo`, a reused process ID, and the mark under an emulator that changes a process's arguments.
- A real hardware clock. One whose reads block would stall the core, since they hold its lock.
- AES-SIV's time and memory on ARMv7. That processor has no AES instructions, so Go uses tables there, whose timing can depend on the key.
- `equipment` with MQTT and Modbus, and with a consumer that 4abc533 created. By reading, that has none until it is opened.
- Goroutines of tunnels, other than by descriptors and memory; a listener at its limits; a lossy proxy with many real stations.
- The new code for lists, floors and slow links, other than by its tests.
