# U47: `order_suspect` names a command that ran once, before the image was taken

- **Found by** an independent tester (a model) of the bridge and recovery fixes.
- **Symptom.** A station ran a command while it reached no witness, and an image was taken. After the image's return and a late answer, that command was reported as "may have run twice", beside the one that did.
- **Cause.** The report covers every run since the last one whose counter the witnesses compared. Nothing on the disk marks the moment of an image.
- **Fix.** None. The README lists it with [K2](K2-K6-disk-image.md).
- **Test.** `TestCommandThatRanOnlyBeforeTheImageIsNotSuspect` is the expected failure.

## Why it stays open

Proof: a compared run A is followed on this disk by B, which ran the command without a witness, and by C, which hears of a run X of another disk. In one history the image was taken after B, and the command ran once.
In the other it was taken after A; X ran the command, and B, the first run of the restored image, ran it again. The disk is the same. So is X's statement, which holds a random run ID and a count that other starts and handouts can make equal.
The second history needs the report. Limiting it to the present run would lose it there. A statement that listed its earlier runs would separate them, but deployed witnesses refuse a longer one.
