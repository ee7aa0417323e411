# The time of the test suite, and its failures under load

`go test ./...` had to pass within 5 minutes on 32 cores, and on two cores within the 10 minutes that `go test` gives each package. It took 6 min 48 s.
All figures are from real runs on a 32-core machine with other work, at a load average of 16 to 140.

## Time

The first guess was that 32 slots of `-parallel` limited `test/process`. Its `TestMain` set 6, for tests that wait about 40 minutes in all and use 270 s of CPU.

| Change | Before | After |
|---|---|---|
| 8 to 16 slots in `test/process`, by the number of cores | 413 s; the suite 7 min 11 s | 175 to 237 s; the suite 3 min 13 s to 4 min 44 s in 5 runs |
| The peer tests verify each signature once | 560 s of CPU, a third of it in Ed25519 | 392 s |
| Rarer garbage collection in all tests of `faults` | 319 s of CPU | 225 s |
| The same in `simulator` | 382 s of CPU | 264 s |

The last three rows overstate their gains: they compare one run in the whole suite with one on three cores. The profiles predict 30%, 8% and 10%.
More slots would not help, since `store` and `simulator` then end last. Splitting the package was not needed.

On two cores (`taskset`, at a raised priority), with only the first change, the suite passed in 18 min. `peer` took 398 s and `test/process` 368 s.
With all changes, they took 328 to 375 s and 385 to 411 s in two further runs, each of which had one failure of the next table. The second covered only the last packages, at the normal priority.

## Failures

| Test | Cause | Fix |
|---|---|---|
| `TestModbusCommandWaitsForABusyPLC` | The test read the PLC's output before a goroutine had copied it from the pipe | Every comparison of writes first exchanges a line with the PLC |
| `TestNewProcessOfAnObserverRepeatsARunningSetpointAndNoCommand` | An observer passes a command during its reordering window. With that window forced to 250 ms, only this test of the daemon and the API fails | The test waits for the window's end |
| `TestPeerWithoutUDPUsesTunnelsAndReturns` | The product; see below | |
| `TestFiftyDecisionsGoFromThePageToTheirResultsWithoutFiles`, on two cores | The measurement: Chromium resets its priority, so it starved beside tests at a raised one. At the normal priority the test takes 123 of its 240 s | None |
| `TestDeploymentKeepsThePromises/harsh`, on two cores | A rotation arrived during a console's draft, which then ranked below a sealed order. The peer refused the draft as one of the old generation. By reading, the console takes the chain before the heads; the failure was not reproduced | Commit 9d8fb4cd checks the peer's generation after the heads |

### A late fallback to tunnels

After UDP was cut, all links were unresponsive within about 0.2 s. But the 2 s until a tunnel began only with a sessionless datagram to a contact, which came up to 8 s later. `publish` then gave up its confirmation after 10 s.

| Start of the wait, with 40 fleets on two cores | Unconfirmed publications | Median, worst |
|---|---|---|
| A sessionless datagram | 50 of 400; beside the last row, 29 of 80 | 6.1 s, over 10 s |
| The same, but any datagram ends the wait (a wrong guess) | 82 of 240 | |
| Also any datagram to a contact while no link is responsive (chosen) | 0 of 80 | 4.2 s, 6.1 s |

Simulated, `udp-blocked` at a tenth of its size gives identical reports on two seeds. An outage now causes its few dials some seconds earlier.

## The paused bridge

`TestBridgeThatWasPausedRunsNoExpiredCommand` [had failed once](review-of-the-last-wrong-actions.md#failures-that-were-seen-once) because its command was never handed out; nothing had run. **The cause is still unknown.** These guesses were wrong:

- The time is unknown, or the start still waits, when two new peers are synchronized: 0 of 12,000 simulated starts, and 0 of 600 real ones, whose slowest handout took 322 ms.
- A pause of the daemons counts as a start: 24 commands after pauses of 4 to 9 s all ran at once.

A sync that outlasts the command's 8 s remains possible: one `syncfs` took 75 s in these runs.

Reading the client found another way to run an expired command. After it had returned an order as outdated, it accepted the next handout of that order unchecked, even after a pause.
It now always checks the expiry, and every flag that has changed since its last check. `TestRepeatedHandoutIsCheckedAgainAfterAPause` fails without that.

## Review of two fixes of racy tests

| Test | Verdict |
|---|---|
| `TestWriteThatNeverReturnsShowsInStatus` | As strict: it fails with a doubled timeout and with none. Both versions mostly passed without the timing of appends, because the creation of the log blocked instead. The test now blocks an append |
| `TestWipedStationActsOnNothingUntilItsWitnessesAnswer` | As strict: it fails without the fence's hold. It does not cover the start's wait, which it saw only by that race |

## Repeated code

`examples/consumer.py` and `examples/mqtt_subscriber.py` share 14 lines of `call_api`. They keep them, so that each file can be copied alone.
