# A command that preceded its rotation overtook its lower orders

**Found by** the lab's checker, once it required the wait for an order that every source held. Simulated: 3 of 36 schedules of `faults --slow-links` (seeds 14, 20 and 28).

**Symptom.** A station returned after a rotation, and ran a new command at once. The lower command arrived 70 ms later, and was reported as `overtaken`.

**Cause.** The envelope waited for the chain. The lower orders that its sender had named were dropped, because the command's header was not verified yet.

**Fix.** The tracker keeps such names for a minute, and applies them when that header is verified.

**Test.** `TestCommandThatPrecedesItsRotationWaitsForItsLowerOrder`.

**Cost.** At most 256 entries, 64 for each link. Beyond that, a command still loses its names.
