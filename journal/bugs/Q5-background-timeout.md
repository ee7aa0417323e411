# Q5: a successful handler's `timeout TOOL &` acted after the next order

- **Found by** an independent tester (a model) of the consumer fixes.
- **Symptom.** The actuator got "close" and then "open".
- **Cause.** After a success, only the process group was examined, and `timeout` starts its own.
- **Fix.** Success and failure use the same search by group and token. After a success, only a process that has left the session with `setsid` is exempt.
- **Test.** The case "own group and success" of `TestDescendantOfHandlerEndsBeforeNextOrderOfItsSubject`. It fails without the fix.
- **Cost.** A scan of `/proc` after every attempt.
