# H2 and S13: a station that had lost nothing skipped commands that came by catch-up

## Finding

Two independent testers (models), of recorded histories and of storage and clocks, on real processes. One fast clock at a first
start, or a command that was drafted before it, made the bridges skip commands as "may have run before".

## Cause

A new device waits for one witness, but believed its never-run marker only with the answers of a majority. Otherwise each command
that was issued before any saved reading of the log's beginning was uncertain, for the whole epoch.

## Fix

One answer of a witness that is not recovering confirms the marker. A new witness that knows of no order counts as such. Where
readings still matter, as without witnesses or after all have lost their disks, one that most of the clocks put over 5 minutes too
late is lowered and saved.

Not chosen: an inquiry for each such command. After a reboot the proven age of the log is too low, so a witness would call new
commands old.

## Test and cost

`TestNewStationRunsCommandsThatComeByCatchUp`. A second copy of an enrollment directory now believes one intact witness, and
relies on evidence at the witnesses to be noticed.
