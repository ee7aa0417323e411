# K79: the default test run skipped the configuration that fails

**Source:** the `t.Skip` calls and `.ci/run`.

**Fix.** `TestSlowPeersPublishAndReturnWithinTheDeadlines` runs by default, in about a minute. An NB-IoT and a UHF daemon each publish 4 KiB,
restart, and get a command at once. A missed deadline, at any peer, is an expected failure (K50 or K51), and any other rule fails the test. This short
timeline seldom shows a miss; the [simulated schedules](bug-K77-K51-excluded-schedules.md) of the default run do show K50 and K51.

**Not changed.** `TestRecoveringSlowPeersGetNewCommands` takes minutes, and still needs `-slow-peers`. The skips for missing programs or
privileges, and those under the race detector, also stay.
