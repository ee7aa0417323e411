# B78: a connection that ended before a command's marker failed the command

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** The broker never stopped, and the subscriber had applied the command. The bridge reported that the broker had lost its state.
- **Cause.** A count that never arrived looked like one that a crash had lost.
- **Fix.** Each connection has a retained will with a random ID. A broker that has that will has also kept all that the connection sent, so the bridge writes the count again.
- **Option rejected, by reasoning.** A second marker before the command would hide a crash whose last save lies between the two.
- **Test.** `TestCommandWhoseMarkerIsLostFailsOnlyIfTheBrokerHasCrashed`.
- **Cost.** One retained message for each bridge. A broker that refuses the will causes one more connection.
- **Follow-up.** T83 covers a restart of the bridge and a second lost connection. T82 is a connection without a will.
