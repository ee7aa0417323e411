# Y22: after 256 starts in an outage, an intact station started a recovery

- **Found by** an independent tester (a model) of the transport, counter, pin and clock fixes. It was a regression of bca6197.
- **Symptom.** The station took its own statement for another disk's, and skipped a command that was published during the outage.
- **Cause.** A full list of runs dropped the oldest uncompared one, which was the only one that a witness had heard.
- **Fix.** Each run saves whether it has sent a statement, and silent runs are dropped first. Dropping a run can never hide an old disk.
- **Tests.** `TestStartsDuringAnOutageDisplaceNoStatedRun` fails without the fix. `TestCounterStateWithoutRunFlagsIsDecoded` covers the upgrade.
- **Cost.** One more write of the counter in each run, and version 3 of that state. An earlier release takes it for a damaged one, which starts no recovery.
- **Limit.** The false recovery remains if a witness holds only the statement of a run that ended before that write, and 255 uncompared starts follow. [G46](G46-starts-with-one-witness.md) covers later runs that reach other witnesses.
