# B1617: an invalid HTTPS_PROXY was not reported

**Found by.** An independent tester (a model) of conformance to standards, on real daemons.

**Symptom.** With an unescaped `#` in the password, a station dialed the host `http`, got no orders, and never named the variable.

**Cause.** Package `http` retries a value that it cannot parse with `http://` before it, and reports no error.

**Fix.** The daemon checks the value. It logs the error at the start, and each dial fails with it, so `status` and `doctor` show it. The message omits the value. The manual shows the escapes for systemd.

**Test.** `TestProxyVariableWithAnUnescapedPasswordIsRefused`.

**Cost.** None.
