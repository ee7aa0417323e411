# U12, B24, A1: after a catch-up, an order ran after a later one of its subject

**Found by.** An independent tester (a model) of the second recovery fixes (U12, a late command), and two of the clients and of the core (B24 and A1, a late setpoint).

**Symptom.** A station was off for "open" and the later "close", one of them a command. Its actuator ended on "open", and it was healthy.

**Cause.** A catch-up logs them in either sequence, and consumers followed the log. Z1, Z13 and Z14 had each added a check for one way in which a setpoint can return.

**Fix.** One rule in `internal/node/delivery/ordering.go`, which `decideEntry` applies to every handout, replaces those checks. Unread orders of a subject go by generation and
issue time, and wait for each other's short holds. A setpoint or a retry that would follow a later order is skipped and reported. The first attempt at a command is handed out,
and the later order is reported as reversed. On real processes, with 12 subjects in 3 absences, 10 ended wrong after a stop and 4 after a pause of 25 s. Now none does, at 0% and at 20% loss (one run each).
With 400 subjects at 1.5 Mbit/s, where a third of the commands had 3 KB, 87 earlier commands still came last, and all 87 were reported.

**Wrong guesses.** That sorting needs a wait for the whole catch-up: in those runs, both orders were in the log before either could be handed out. That issue times suffice:
`test/promises` showed a setpoint of a later generation from a slow clock. That a skip is final: the property test showed one that outlived its command's group, so a change of view decides it again.
That each counted attempt was a handout: the other property test showed a report on an order that only a reservation had covered, so a reversal needs a result.

**Test.** `ordering_test.go`. The checkers of `test/promises` and the lab accept a skipped setpoint only with a later command that the consumer got, or that precedes its disk. The first also rejects a setpoint after such a command.

**Cost.** A setpoint that arrives after a later command, by packet loss or because it was published later, is skipped although it was never handed out, and `publish` does not predict that.
Each entry takes 8 more bytes of memory, and each subject one map entry.

## Why it stays open

Proof: a station has run the setpoint "close", and then gets a command with an earlier issue time. In one history, the command "open" was published first and was slow to arrive, so it must not run.
In the other, the command "stop" was drafted first and published last, and it is owed. The station gets the same records at the same times. It could avoid the first case only by delaying every order until no earlier one can arrive.
`TestLateCommandDoesNotFollowALaterSetpoint` is the expected failure.
