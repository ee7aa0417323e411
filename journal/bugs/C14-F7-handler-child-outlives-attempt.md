# C14, F7: a handler's child process acted after the next order

- **Found by** two independent testers (models) of the clients and connectors.
- **Symptom.** "open" took effect after "close", once its handler was killed, or timed out in a command under `timeout`.
- **Cause.** The process group was killed only on a timeout, and `timeout` starts a group of its own.
- **Fix.** After any failure, the bridge kills the group and every younger process that inherited the attempt's random token, and waits for their end. The
  watchdog does so for a killed bridge. After a success, the result waits for the group until `--timeout`, and what remains is killed before the subject's next
  order.
- **Other attempts and options.** Killing the group after a success would cut off an action that is reported as applied. A cgroup needs privileges, and a
  subreaper cannot tell which attempt an orphan belongs to.
- **Test.** `TestDescendantOfHandlerEndsBeforeNextOrderOfItsSubject`. Its five cases fail at f9d45ab.
- **Cost.** A scan of `/proc` after each failure. A handler must start a lasting service with `setsid`.
