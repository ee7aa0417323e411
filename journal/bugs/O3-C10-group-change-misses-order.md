# O3, C10: a station that joined a group never got its current order

- **Found by** two independent testers (models): of the operator's tools and of the connectors.
- **Symptom.** `current` printed the group's order, but the handler never got it.
- **Cause.** The position passed untargeted entries for good. The same held for leaving a group, a wider filter, a pin, a refused successor, and orders that
  name a first-release device.
- **Fix.** A state records its view: its filters and a digest of what decides precedence. When that changes, `updateView` makes each setpoint unread that has
  become current and is not what the consumer got last. A skip for a pending successor is revoked if the core stops naming that successor while it runs.
- **Other attempts and options.** By reasoning, comparing every subject at each request costs too much, and revoking a skip after any restart would revert an
  actuator whenever a crash made the core forget a valid successor.
- **Test.** The tests in `internal/node/delivery/revisit_test.go`. Five fail at f9d45ab. The sixth caught that the first version overlooked an unread successor.
- **Cost.** One scan of the log for each change. Such an order starts at attempt 2. A change of groups before the upgrade is not repaired, because the state
  does not say why it passed an entry.
