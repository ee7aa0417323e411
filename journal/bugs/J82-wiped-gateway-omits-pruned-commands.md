# J82: a wiped gateway omitted the orders that its witnesses had pruned, so its station undid a command

**Found by** an independent tester (a model) of the core, as a lead. A developer (a model) reproduced it on real processes.

**Symptom.** A station ran the setpoint "open" and the command "close", which all three witnesses pruned. The station and its gateway lost their disks. When "open" was published again, the handler ran it, and nothing was reported.
If the gateway kept its disk, the station skipped both.

**Cause.** The gateway ended its recovery without those orders, and its listings had only the orders of its log. The station took them for those of a recovered witness.

**Fix.** `witness/inherited.go` adds the unavailable orders of the gateway's own snapshot to its listings, as unavailable and undated. A setpoint must be of the current generation, and listed by a quorum, since it holds its predecessors.

**Test.** `TestWipedGatewayListsTheOrdersThatItsWitnessHasPruned`.

**Cost.** A command that a hostile witness invents also causes a reported skip behind that gateway. A pruned setpoint from before a rotation is not passed on, which is K3.
Such a station is `synchronized` although it lacks those orders, since the gateway's digests omit them.
