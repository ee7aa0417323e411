# A command ended the report of a setpoint that a subscriber had lost

**Found by** an independent tester (a model) of the bridges.

**Symptom.** The command ran without its setpoint, and the station was healthy.

**Cause.** `result_missing` ended whenever the cursor moved, although a command supersedes nothing.

**Fix.** It lasts while the setpoint is in force. The setpoint is not sent again, since it would undo the command. Likewise, the bridge no longer repeats a failed setpoint that was dismissed.

**Test.** `TestCommandEndsNoReportOfASetpointWithoutAResult` and `TestDismissedSetpointIsNotForwardedAgain`.

**Cost.** None.
