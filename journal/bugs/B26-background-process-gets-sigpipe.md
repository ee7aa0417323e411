# B26: a handler's background process died of SIGPIPE, and the order counted as applied

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A handler started its action in the background and exited with 0. The action wrote to standard error 3 s later and was killed. The result was `applied`.
- **Cause.** `os/exec` closes its pipes `WaitDelay` after the handler's exit, and only then did the bridge wait for the other processes. Standard input was cut off in the same way.
- **Fix.** The bridge owns the pipes, and each stays open until every process has closed it.
- **Test.** `TestBackgroundProcessOfAHandlerKeepsItsOutputStreams`.
- **Cost.** A lasting service that keeps the pipes holds a descriptor and a goroutine in the bridge.
