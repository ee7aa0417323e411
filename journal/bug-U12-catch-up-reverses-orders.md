# U12: after a catch-up, a command runs after the later setpoint (open)

**Found by.** An independent tester (a model) of the second recovery fixes.

**Symptom.** A station was off for the command "open" and the later setpoint "close". Its actuator ended on "open".

**Cause.** A catch-up logs them in either sequence, and consumers follow the log. No literal promise is broken.

**Options, none built.** U11's rule does not cover it, since the command is not in the log when the setpoint is handed out. Sorting by issue time works only if consumers wait for the whole catch-up, which makes new orders late, and it contradicts the documented sequence. Skipping the command loses each one that was drafted before a setpoint and published after it. Repeating the setpoint undoes such a command.

**Test.** `TestCommandPrecedesALaterSetpointThatArrivedFirst`, an expected failure.
