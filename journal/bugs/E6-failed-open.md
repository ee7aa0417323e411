# E6: one failed open started a finished recovery again

## Finding

An independent tester (a model) of the core, on real processes. Opening the saved snapshot failed once with EIO at a start. The
station recovered again, and skipped two commands.

## Cause

A failed read was repeated, but a failed open made the file count as damaged at once.

## Fix

During a start, the store repeats each open or read that fails with EIO, for up to 5 s in all. A snapshot that stays unreadable
still starts a recovery, since nothing else says which commands a lost disk held.

## Test and cost

`TestTransientOpenErrorsAtAStartLoseNothing`. A start on a damaged disk takes up to 5 s longer.
