# M44: a metered or slow gateway tells its only station that a pruned setpoint has no source

**Found by** an independent tester (a model) of the refetch fixes, on real processes.

**Symptom.** A station whose only witness was a capped, metered gateway skipped a pruned setpoint that the gateway's witnesses held.

**Cause.** A leaf refused the request of any relay if its own other relays were current. That says nothing about the sources of the station. The leaf's ration would also have served the order at 2 bytes a second.

**Fix.** The refusal is removed, and a client is not rationed while it polls. It polls only a peer that its operator has named as a witness.

**Test.** `TestMeteredWitnessFetchesAPrunedOrderForARelay`.

**Cost.** A metered witness pays for these orders even if the station has another source. A hostile relay can lift its ration by polling, and then draws the same hourly quota as a leaf or a subscriber.
