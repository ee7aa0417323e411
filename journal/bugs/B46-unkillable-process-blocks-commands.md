# B46: a process that the bridge may not kill blocked the commands of every subject

- **Found by** an independent tester (a model) of the clients and bridges.
- **Symptom.** A handler's tool ran as another user and hung. After 152 s with `--timeout 5s`, nothing had failed, no command ran, and the station was healthy.
- **Cause.** The bridge reported the result only after the last process had ended.
- **Fix.** It reports the failure 3 s after the timeout. Each later attempt of that subject fails as not started. In the first version it waited for the process, which caused U41 and U42.
- **Test.** `TestSurvivingProcessFailsItsAttemptAndBlocksOnlyItsSubject`, with a function in place of the process. On real processes, the other command ran and the station was unhealthy after 11 s.
- **Cost.** A command of that subject fails, and is not retried by default, where it used to run once the process had ended.
