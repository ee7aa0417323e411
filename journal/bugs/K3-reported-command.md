# K3: an adopted command returned to a wiped station

## Finding

The promise check found repetitions where the witnesses had lacked an order ([its journal](../promise-check-slow.md)). An independent
tester (a model) of the known bugs reproduced one case: a station ran a command in a partition, the command missed the seal and
was reported, the station was wiped, and the adoption brought it back as `attempt` 2.

## Cause

A listing omitted the commands that its witness knew only from reports.

## Fix

A listing includes those that were reported before the asking log began, and the report's envelope can be its bound.

## Second cause

On real processes, the case still showed in 1 of 6 runs, and in 1 of 24 with the daemons' logs kept. The report was under 2 minutes older than the new log, so the listing marked the command as borderline (K8), and the station asked again
when the order arrived. By then the witness had got the order itself, live and later, and answered "new" from that entry. If it got the order by catch-up instead, the listing stood. The first guess, a request that overtook the report, was wrong.

A witness now keeps an adopted report, and dates the command by it in listings and verdicts. A station takes no command of an earlier generation for borderline, which covers a witness that restarts or is not upgraded.

## Why it stays open

Proof: if no answering witness knew of the command before the wipe, the station and the witnesses are in the same state whether or not the lost disk ran it. The counter does not help, because a station that is cut off cannot update it.
One history demands the command, and the other forbids it. It stays at `attempt` 2, which the default bridges skip, except in the cases of [A43](A43-partitioned-command-is-a-first-attempt.md). Reports are not saved, so a witness that restarts before it answers falls under that case.

## Tests and cost

`TestReportedCommandIsNotRepeatedAfterItsAdoption` and `TestReportedCommandIsNotRepeatedIfItsAdoptionBringsItLive`. Each page scans the table of reports, and a witness keeps the envelopes of adopted commands for 30 days.
