# U41, U42, U48: an order waited inside the bridge for an unkillable process

- **Found by** an independent tester (a model) of the bridge fixes. All three came from the fix of B46.
- **Symptom.** When the process ended, the waiting order ran although it had expired or been superseded (U41), or with 3 s of its 15 s timeout (U42). With `--concurrency 1`, another handler ran beside the process (U48).
- **Cause.** The wait was part of the attempt, after the handout and within the deadline. The attempt's slot was released with its report.
- **Fix.** An order of such a subject fails at once as undelivered, so the peer retries a setpoint while it is valid. The leftovers of a successful attempt had the same wait; the order is now given back before they are killed. A surviving process keeps its slot.
- **Restart.** The watchdog of the previous bridge held the consumer's lock, which blocked every subject. A bridge now also locks each subject that has a process. If only the watchdog remains, the next bridge waits for `--timeout` and 3 s, and then fails only the orders of those subjects. A stopping bridge waits 3 s for its watchdog.
- **Option rejected, by reasoning.** After `unstarted`, the peer offers the same order again, and no later command of another subject, which is B46.
- **Tests.** `TestNoOrderWaitsInsideTheBridgeForAnUnkillableProcess`, `TestUnkillableProcessKeepsItsSlot`, `TestUnkillableProcessBlocksOnlyItsSubjectAfterARestart`. They need root.
- **Cost.** A command of that subject fails even if the process ends a moment later. With `--concurrency 1`, every order waits for the process.
- **Limits.** After a restart, every subject that had a process at the stop stays blocked until the last of them ends, and those processes take no slot. A bridge of another name waited for such a process, which was [T45](T45-stopped-bridge-stalls-other-consumer.md).
