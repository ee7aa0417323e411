# T82, U74: a delivered command fails if neither its marker nor its will is at the broker

- **Found by** reading, during the fix of B78, and by an independent tester (a model) of the MQTT fixes (U74).
- **Symptom.** After three failed CONNECTs, the next connection has no will. If it ends between a command and its marker, the command fails although the broker has kept it. So it does if it was sent during a suspected refusal of the markers, and a second such connection with a command follows before one can read them.
- **Cause.** Only the marker or the will shows that the broker has kept a command, and there are two topics for wills.
- **Fix.** Partial. One failed CONNECT sufficed (U74). It now takes three, as for other refusals, which costs a broker that refuses the will two more connections.
- **Tests.** `TestResetsOfTwoConnectsKeepTheWill`. `TestCommandWhoseMarkerIsLostOnAConnectionWithoutAWillIsNotFailed` is an expected failure.

## Why it stays open

Proof: a broker may refuse a will by closing the connection, which no number of attempts tells from resets, and the bridge must forward to such a broker. On a connection without a will, a reset before the marker and a crash
whose last save precedes the command leave the same retained messages. The first history forbids a failure, and the second needs one. A marker before the command does not help, since the save can lie between the two. The bridge reports both.
