# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time;
the [manual](../README.md#manual) describes the present. [bugs](bugs) has an entry for each fixed bug, by its ID.

## Spreading orders

- [Moving a 64 KiB body](body-transfer.md)
- [Fetching from busy sources](busy-sources.md)
- [Pacing catch-up, and limiting what is served](catch-up-pacing.md)
- [Who pushes an envelope](envelope-push.md)
- [What a flood of forged envelopes costs](flood-defense.md)
- [Late bodies on slow links](late-bodies.md)
- [The last peer on a fast link](last-fast-peer.md)
- [The last peer of a 64 KiB order](live-body-latency.md)
- [One scheduler](one-scheduler.md)
- [Own orders first](own-orders.md)
- [A forecast of the modem's queue replaced the window factors](queue-forecast.md)
- [A limit on the modem's queue failed, and deadlines in attempts did not](queue-limit.md)
- [Evidence about successors after a wait](outdated-successors.md)
- [Delivery just after a restart](restart-latency.md)
- [The targets for speed that are still missed](remaining-gaps.md)
- [Why slow stations miss deadlines](slow-starts.md)
- [What a restarted slow station receives, and in which order](slow-restarts.md)
- [Returning on a saturated CPU](saturated-rejoin.md)
- [Finding the difference between two sets of orders](set-reconciliation.md)
- [Modem queues of one or two packets](short-queues.md)
- [Bursts on 9.6 and 25 kbit/s](slow-downlinks.md)
- [Slow peers whose neighbors keep failing](slow-failover.md)
- [One feeder for a slow downlink](slow-feeder.md)
- [The sources of a slow peer](slow-sources.md)
- [Small orders on a full downlink](small-orders.md)
- [The source that needed 28 s](starved-source.md)
- [What one neighbor's unproven claims cost](unproven-claims.md)

## Links, neighbors and paths

- [A hub's CPU time](hub-cpu.md)
- [Checking measured links on real processes](link-acceptance.md)
- [Measuring links instead of declaring them](link-measurement.md)
- [Links, and verification inside the core](link-protocol.md)
- [LANs, IP versions and source addresses](local-networks.md)
- [Noticing dead links within the deadline](overlay-failure-detection.md)
- [Peers with few honest links](overlay-honest-links.md)
- [Choosing neighbors that an attacker cannot choose for us](overlay-sampling.md)
- [Broadcast on a shared radio channel](radio-cells.md)
- [A cell's key over a restart](cell-restarts.md)
- [Every rate sample is a lower bound](rate-lower-bounds.md)
- [Thousands of peers on a few hubs](scarce-hubs.md)
- [Finding an honest neighbor without witnesses](search-without-witnesses.md)
- [The session handshake and its flood defense](session-handshake.md)
- [Standby links](standby-links.md)
- [An enrolled rate is only a first guess](stated-rates.md)
- [Tunnels](tunnels.md)
- [The rules of a link on every path](side-paths.md)
- [One wait for a signed predecessor](signed-predecessors.md)

## Storage and the daemon

- [Driving the core: threads, timers and memory](daemon-runtime.md)
- [The journal of cursors, results and tokens](journal-of-cursors.md)
- [The log format](log-format.md)
- [Work that grew with the square of the history](long-histories.md)
- [Detecting a restored or shortened store](restore-detection.md)
- [A log of twenty years](retired-entries.md)
- [Syncs on slow flash](shared-syncs.md)
- [Stalled API clients](stalled-clients.md)
- [Table limits](table-limits.md)

## Records, trust and witnesses

- [Nothing is signed unseen](signed-fields.md)
- [Chain synchronization](chain-synchronization.md)
- [Checkpoints](checkpoints.md)
- [Compressed payloads](compressed-bodies.md)
- [Hostile and dead witnesses](hostile-and-dead-witnesses.md)
- [Erasing old administrator keys](key-erasure.md)
- [Record format](record-format.md)
- [Start storms](start-storms.md)
- [Starts without sessions](starts.md)
- [System orders](system-orders.md)
- [A witness is its key](witness-keys.md)

## What a station acts on

- [Actuators in the core](actuators-in-the-core.md)
- [New orders behind an unread backlog](consumer-backlog.md)
- [Consumers: holds, retries, outcomes and lost state](consumer-retries-and-outcomes.md)
- [Consumers: position, retries and skipping](consumers.md)
- [One decision function, and a fence that is data](decision-function.md)
- [Changes of groups, filters, names and validity](group-changes.md)
- [The evidence of a start](evidence-of-a-start.md)
- [Busy witnesses](busy-witnesses.md)
- [Saturated witnesses](saturated-witnesses.md)
- [When a floor ends, and which orders raise one](floor-deletion.md)
- [The last four wrong actions](floors-and-alternating-names.md)
- [A cgroup for each attempt, and other platform conventions](handler-cgroups.md)
- [Heads, lower orders and complete seals](heads.md)
- [The last known wrong actions](last-wrong-actions.md)
- [The fixes that were left to try](remaining-wrong-actions.md)
- [The local API on the core's actuators](local-api-on-actuators.md)
- [The migration to cursors](migration-to-cursors.md)
- [The Modbus bridge](modbus-bridge.md)
- [Own Modbus transports](own-modbus-transports.md)
- [One check of a handout](one-check-of-a-handout.md)
- [The MQTT bridge carries desired state](mqtt-desired-state.md)
- [Ranking a postdated order](postdated-ranking.md)
- [Recovery from a snapshot of the witnesses](recovery-snapshot.md)
- [Recovery after a lost disk, and stranded publications](recovery.md)
- [The reordering window of a command](reordering-window.md)
- [No "open" after its "close"](successors.md)
- [Orders that miss a seal](unsealed-orders.md)

## The control room and the tools

- [Surveying a batch](batch-surveys.md)
- [The console: proposals instead of files](console.md)
- [Couriers](couriers.md)
- [A bundle is one transaction](bundle-transaction.md)
- [A draft keeps its author's meaning](drafts-keep-their-meaning.md)
- [The sequence in which a console publishes signed orders](publication-sequence.md)
- [Drafting versions, cancelling orders, and listing those in force](drafting-versions-and-cancellation.md)
- [Enrollment and the roster](enrollment.md)
- [Asking what is in force](fleet-state.md)
- [One record of results, and of what has been reported](record-of-results.md)
- [Input files under a memory cap](input-limits.md)
- [Order batches, device targets and the default expiry](order-batches.md)
- [When a publication is confirmed](publish-confirmation.md)
- [The operator's peer saves survey results, and merges waiting surveys](saved-results-and-merged-surveys.md)
- [Whether an order has run](uncertain-outcomes.md)
- [Receipts that never left their station](survey-starvation.md)
- [Collecting receipts](surveys.md)
- [Steps that claimed an effect without checking it](unchecked-effects-in-the-tools.md)

## Measurements and the lab

- [The baseline design and its scores](baseline.md)
- [Size of the ARM binary](binary-size.md)
- [The drill on real machines](cluster-drill.md)
- [The cluster runner](cluster-runner.md)
- [Time of the commands and the API](command-timing.md)
- [What the fifth round of fixes cost](cost-of-the-fifth-round-fixes.md)
- [What the fixes since f9d45ab cost](cost-of-the-fixes.md)
- [The old and the new decision on the same seeds](decision-comparison.md)
- [Why fast links became slower](fast-link-regression.md)
- [Every scenario at full size](full-size-runs.md)
- [500 real processes against gossipsub](gossipsub-comparison.md)
- [Hostile behaviors for one scheduler, witnesses and checkpoints](hostile-behaviors.md)
- [Scenario results by seed](scenario-results.md)
- [Simulating 60,000 real cores](simulator.md)
- [The size of the new decision](size-of-the-decision.md)
- [The size of the source](source-size.md)
- [The time of the test suite, and its failures under load](test-suite-time.md)
- [The cap on hostile traffic](traffic-cap.md)
- [Where the time goes](where-the-time-goes.md)

## Reviews and promise checks

- [Where the checks needed a reading](checker-rules.md)
- [Checks that end at the consumer](consumer-checks.md)
- [Fuzz runs of the wire parsers](fuzz-runs.md)
- [Leads of the second release](leads-of-the-second-release.md)
- [Leads of the fourth release and its fixes](leads-of-the-fourth-release.md)
- [Following the manual as a new user](manual-check.md)
- [The checks of a subject's sequence](ordering-checks.md)
- [What became of the known issues of 4abc533](outcomes-of-the-known-issues.md)
- [The promise check at the consumer](promise-check-consumers.md)
- [The promise check of a deployment](promise-check-deployment.md)
- [Rules of the promise check that could not fail](promise-check-gaps.md)
- [The promise check with lists of witnesses, compression and cells](promise-check-migration.md)
- [The independent promise check of ranks, cursors and fences](promise-check-ranks.md)
- [The promise check with slow peers](promise-check-slow.md)
- [The independent promise check](promise-check.md)
- [The first sweeps of random fleets](random-fleets.md)
- [Refetch tests that timed out under load](refetch-tests-under-load.md)
- [Reproductions that expect a replaced rule](replaced-reproductions.md)
- [Review of changed tests and narrowed promises](review-of-changed-tests.md)
- [Review of the open bugs](review-of-open-bugs.md)
- [Review of reclassified issues and replaced tests](review-of-reclassified-issues.md)
- [Review of start storms and of the radio cells' security](review-of-start-storms.md)
- [Review of starts, retirement, shared syncs and tunnels](review-of-starts-and-retirement.md)
- [Review of the tests that ranks and fences replaced](review-of-tests-for-ranks.md)
- [A review of the time, the registration and the fence](review-of-the-evidence.md)
- [Review of the last fixes](review-of-the-last-fixes.md)
- [Review of the last wrong actions](review-of-the-last-wrong-actions.md)
- [Review of the start exchange](review-of-the-start-exchange.md)
- [Review of the tests that the fifth round changed](review-of-the-tests-for-the-fifth-round.md)
- [Review of recovery and of slow-link failover](slow-link-review.md)
- [Review against specifications, and of changes to tests](specification-review.md)
- [Following the upgrade procedure](upgrade-drill.md)
