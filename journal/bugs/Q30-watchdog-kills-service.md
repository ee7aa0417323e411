# Q30: the bridge's end killed a handler's `setsid` service

**Found by** an independent tester (a model) of the consumer fixes.

**How it showed.** A successful handler had left a service, and another process that outlasted `--timeout`.

**Cause.** The watchdog ignored `excludesServices`.

**Fix.** Its targets for such an attempt are limited to the bridge's session.

**Test.** `TestServiceOfSuccessfulHandlerOutlivesItsBridge`.

**Cost.** None.
