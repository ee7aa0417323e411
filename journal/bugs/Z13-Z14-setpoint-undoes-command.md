# Z13, Z14: an old setpoint undid a later emergency stop

**Found by** an independent tester (a model), in the third consumer fixes.

**How it showed.** Z13: a renamed bridge ran "run" again and skipped the stop that had followed it. Z14: a station caught up on another group's "run" and a later stop, joined that group, and ran "run". It also skipped setpoints that were issued after their commands. In `test/promises`, the fix of Z1 withheld a setpoint from the consumer `archive`, which must skip nothing.

**Cause.** A new name's first pass had no check for later commands. A change of view compared a handed command with a setpoint that was never handed out by sequence number, which a catch-up leaves to chance. It also did not check a setpoint beyond the saved position, and ignored the consumer's options.

**Fix.** A setpoint is skipped and reported if a later command of its subject may have run. Sequence numbers decide which is later only if the consumer got both; otherwise the discounted issue times do. A consumer with `include_superseded` accepts outdated setpoints and is exempt.

**Failed attempt.** The first version exempted setpoints with an attempt. A crash after the opening turns the reservation into an attempt, so "run" was handed out.

**Test.** The four tests of `internal/node/delivery/later_command_test.go`.

**Cost.** A new name scans its inherited commands for each current setpoint of its backlog (not measured). A new application that inherits a stopped consumer's commands also skips and reports the setpoints before them.
