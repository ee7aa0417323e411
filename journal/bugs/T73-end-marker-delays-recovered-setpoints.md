# T73: a recovering witness's end marker held every recovered setpoint

- **Found by** reading the code, and shown in virtual time only.
- **Symptom.** A wiped station on a link of 5 kbit/s had two witnesses that were recovering too. A setpoint without any later command was held until the end of the station's backlog, about 140 s after the witnesses could list it.
- **Cause.** A recovering witness ends its page with an entry that looks like a command of unknown subject. `AssessLaterCommands` waited for that command, which does not exist.
- **Fix.** It ignores the marker, as it does once the snapshot is complete. The answer must still reach down to the setpoint.
- **Test.** `TestEndMarkerOfARecoveringWitnessHoldsNoSetpoint`.
- **Cost.** None.
