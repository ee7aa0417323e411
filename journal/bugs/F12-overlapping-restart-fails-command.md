# F12: an overlapping restart reported an applied command as failed

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** The handler exited with 0, but coverage showed `failed`.
- **Cause.** The next process opened the consumer first, so the acknowledgement was refused.
- **Fix.** The replaced process reports a success without its epoch, and then exits.
- **Other attempts and options.** Waiting before the opening does not work, because the opening is what ends the first process.
- **Test.** `TestCommandThatReplacedProcessCompletesIsApplied`. It fails at f9d45ab.
- **Cost.** The command shows as failed until its handler ends, and stays in `failed_count`.
