# T83: only the next connection of the same process could use a will

- **Found by** reading, during the fixes of B78 and B79.
- **Symptom.** A connection ended before a command's marker. If the bridge then restarted or lost another connection, it failed the delivered command. After five resets during the subscription, a command had no marker, and its loss in a crash was not reported.
- **Cause.** Only the process's memory linked a command to its connection, and each will replaced the last. The peer saved no marker for a command during a suspected refusal.
- **Fix.** A marker includes the ID of its connection, and the peer saves it even if it could not be written. The will of a new connection goes to the one of two topics that the last command's connection did not use. The count is at least the command's issue time in seconds, so it also rises on a connection that could not read it.
- **Wrong guess.** The first version let a will spare every command of its connection. MQTT lets a broker publish a will after its crash, so only a marker without a PUBACK may rely on it.
- **Tests.** `TestCommandWhoseMarkerIsLostIsNotFailedAfterFurtherInterruptions`, `TestCommandOfAConnectionWithoutMarkersFailsOnlyIfTheBrokerHasCrashed`, `TestWillThatABrokerPublishesAfterItsCrashHidesNoLostCommand`.
- **Changed test.** `TestCommandHasAMarkerAfterResetsThatResembleARefusal` also waits for the marker at the broker, since the failure alone no longer proves it.
- **Cost.** A second retained will for each bridge. If a broker has refused the markers by disconnecting and then accepts them, the commands of the last 24 hours fail as at a new broker.
