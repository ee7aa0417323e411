# F2: a bridge that was paused while idle ran an expired command

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** The handler ran 3 s after the log had flagged the command.
- **Cause.** The answer to the long poll waited in the socket.
- **Fix.** If a request took over 100 ms, `Consumer.Next` reads the order's flags again, and returns an outdated order as `"unstarted"`.
- **Other attempts and options.** A timestamp in the response was rejected, since it depends on two processes agreeing on a clock.
- **Test.** `TestBridgeThatWasPausedRunsNoExpiredCommand`. It fails at f9d45ab.
- **Cost.** One more local request, without a write, for each order that finds its consumer idle.
