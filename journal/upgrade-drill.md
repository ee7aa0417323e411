# Following the upgrade procedure

## Method

Real processes on loopback, each dropping 20% of its packets: five bootstrap peers, two control rooms and 14 stations with `consumer exec`,
all enrolled and started by the first release. About three orders a second were published at both control rooms throughout, half of them one-shot
commands and a tenth of 60 kB. The administrators rotated their keys first. One station was off from before that rotation until its upgrade,
one was killed, and two were wiped and then upgraded in the middle of their recovery. Half of the stations kept their old consumer process.

## What the procedure got wrong

| Step | Result | Change |
|---|---|---|
| "Some bootstrap peers on each version", tried as two and two | The two recovering stations had no quorum of witnesses, and acted on nothing until the last step | More than half go first |
| "Publish each record at both" | The old program cannot read a batch, and the old daemon refuses the new program's request, so a batch could not reach the old network | `merge --split`, and an error that names it |

Making the new `publish` speak to the old daemon was rejected: it could not confirm anything, and the old `coverage` needs single records anyway.

## Result with the corrected procedure

All 21 logs held each of 357 orders once. No command ran twice, no subject went back, and every station ended on the newest setpoints.
The twelve stations with intact disks ran all 154 commands. The wiped ones skipped the 4 and 3 commands that were published between
their wipe and their upgrade, and reported their skips.

## The script

`test/upgrade/drill.py` repeats this in 80 s, with about 180 orders and without batches or surveys. The wiped stations run the old daemon at 90% loss, so that
their recovery is still open at the upgrade. As a control, upgraded consumers were given `--include-recovered`, and the script failed on their repeated commands.
