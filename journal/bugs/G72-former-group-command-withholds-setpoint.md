# G72: after the upgrade, a command of the former group withheld the joined group's setpoint

- **Found by** an independent tester (a model) of the operator's tools. It came from the fix of [Z51 and Z52](Z51-Z52-old-rename-hides-command.md).
- **Symptom.** Under the second release a station moved from north to south, and north then got a command. After the upgrade the station skipped south's setpoint as `followed by a one-shot command`.
- **Cause.** The inferred view has every former group, and each passed command that it matched counted as possibly run.
- **Fix.** For a former group, that takes evidence: a report, another consumer's handout, a tombstone, or the recovery snapshot.
- **Test.** `TestUpgradeWithholdsNoSetpointForALaterCommandOfTheFormerGroup`.
- **Cost.** None known.
