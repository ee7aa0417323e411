# O12: after a replacement, an empty cell cleared nothing

**Found by** an independent tester (a model) of backup, restore, upgrade and enrollment.

**Symptom.** A station stayed in a group that its row no longer named, and executed that group's orders.

**Cause.** Each row with a request counted as a spare's for good, so that a rerun would not clear what the spare had inherited.

**Fix.** The roster's column `inherited_fields` records what a spare inherited. Only those fields survive an empty cell, until someone states them. For a spare of an earlier release, the row is refused as ambiguous. Deciding by `--replace` was rejected: a rerun without it would clear a spare's groups.

**Test.** The script `device_spare_cleared`.

**Cost.** Earlier releases read the roster, but refuse to enroll into it.
