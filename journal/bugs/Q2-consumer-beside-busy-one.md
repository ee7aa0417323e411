# Q2: a consumer beside a busy one skipped its commands

- **Found by** an independent tester (a model) of the consumer fixes.
- **Symptom.** The actuator never ran a command that a logger had got, and `coverage --applied` passed.
- **Cause.** Only a waiting call counted as connected, and an inherited skip ranked below `applied`.
- **Fix.** On Linux, the daemon takes the process ID of each `next` from the socket. A consumer is connected while that process runs and its last request is
  under 2 minutes old. An inherited skip shows in the receipt until it is dismissed.
- **Other attempts and options.** The status field `connected` outlasts a killed process, so a rename after a crash would repeat commands. The client keeps no
  connection open between requests.
- **Test.** `TestNewNameGetsCommandsBesideBusyProcessButNotAfterItsEnd`, and `TestNewNameSkipsAndReportsCommandsThatAnotherWasHanded`, which asserted the wrong
  receipt. Both fail without the fix.
- **Cost.** A busy consumer whose process the daemon cannot see (curl, a separate PID namespace, Linux before 5.3, another system) still counts as stopped. That
  skip fails coverage.
