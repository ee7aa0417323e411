# B22: a retained setpoint undid a later one-shot command

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** With `--retain`, a subscriber got "open", the command "close", and then "open" again at each reconnection. The station was healthy.
- **Cause.** A broker sends its retained messages to every new subscription, and a command, which is never retained, left the setpoint there.
- **Fix.** The bridge deletes the subject's retained setpoint before it sends a command. Deleting it afterwards would leave a gap for a reconnection or a crash.
  Once for each connection it also deletes retained setpoints that a command has followed, which a broker's crash or an earlier release can leave.
- **Test.** `TestRetainedSetpointUndoesNoLaterCommand`.
- **Cost.** Connected subscribers get an empty message before such a command. A new subscriber gets no setpoint of that subject until the next one, even if the command failed.
