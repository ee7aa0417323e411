# Q73: the upgrade omitted the setpoints of a filter that was widened before it (partly open)

- **Found by** a developer (a model), by reading, and then shown on real processes. With the filter widened after the upgrade it passed.
- **Symptom.** Under the second release, a consumer lost its `--subject`. After the upgrade it was healthy without the standing setpoint of a subject that it now obeyed.
- **Cause.** The upgrade inferred earlier groups, but took the present filter for the earlier one.
- **Fix.** The upgrade reopens a passed current setpoint if only a filter explains it: the consumer has never skipped a setpoint, and it follows the first handout and the first acknowledgement without a result.
  It reports each other one as skipped.
- **Tests.** `TestUpgradeReopensSetpointOfWidenedFilter` and `TestUpgradeReportsSetpointOfWidenedFilterThatMayHaveBeenSkipped`, which has the expected failure.
- **Cost.** The upgrade can report a setpoint that was skipped on purpose, or whose result the first release did not store. That takes a dismissal.

## Why it stays open

Proof: a state of the second release has only the last options, and a count of its skips. Take the log "close" (`intake`), "run" (`pump`), and a consumer without options that has applied only "run".
In one history it had the filter `pump`, and "close" is owed. In the other it was created with `start_at_end` between the two, and "close" must not run. Both leave the same state.
Likewise, a counted skip does not name its order. It may be "close", skipped for a successor that is still missing, or a superseded order, while the filter excluded "close".
