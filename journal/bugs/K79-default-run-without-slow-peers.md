# K79: the default test run skipped the configuration that fails

**Source:** the `t.Skip` calls and `.ci/run`.

**Fix.** `TestSlowPeersPublishAndReturnWithinTheDeadlines` runs by default, in about a minute. An NB-IoT and a UHF daemon each publish 4 KiB,
restart, and get a command at once. A missed deadline, at any peer, is an expected failure (K50 or K51), and any other rule fails the test. This short
timeline seldom shows a miss; the [simulated schedules](K77-K51-excluded-schedules.md) of the default run do show K50 and K51.

`TestRecoveringSlowPeersGetNewCommands` runs by default too, with a backlog of 10 orders and 4 new commands, and with the same expected failure. A first version with 16 orders
and the wait of 30 s before the return took 147 s, which was too long.

**Not changed.** Its strict form, with 80 orders and no expected failure, takes minutes and still needs `-slow-peers`. The skips for missing programs or
privileges, and those under the race detector, also stay.
