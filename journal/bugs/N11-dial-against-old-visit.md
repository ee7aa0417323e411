# N11: a witness never became the neighbor of one that had visited it

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** A witness reported `no_neighbors` beside a reachable witness.
- **Cause.** The higher serial number took each of its own dials for a simultaneous one, however old the other link was.
- **Fix.** It yields only a dial that began within 16 retransmission timeouts of that link's opening, twice the time for which the other end refuses one.
- **Test.** `TestDialOfTheHigherSerialNumberReplacesAnOldLink`.
- **Cost.** None. The responder's rule is unchanged.
