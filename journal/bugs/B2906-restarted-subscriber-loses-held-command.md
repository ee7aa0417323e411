# A restart of the example subscriber lost a held command

- **Found by** an independent tester (a model), in a review of the fixes.
- **Symptom.** The subscriber kept a command while its station had no link, and was restarted. The command never ran, and was reported as `result_missing`.
- **Cause.** `mosquitto_sub` acknowledges each message on receipt, and the example kept the waiting ones only in memory.
- **Fix.** The example stores each line in `DATABASE.inbox` as it reads it, deletes it once it is handled, and reads the rest first at a start. That is a second file, since a message also waits while the equipment's database is locked.
- **Test.** `TestExampleSubscriberKeepsAWaitingCommandAcrossItsRestart`.
- **Cost.** Two more SQLite commits for each message. A message that is still in the pipe at a crash is lost and reported as before; only a client that acknowledges after its commit can close that window.
