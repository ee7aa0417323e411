# A rotation unsealed the old setpoints in force

**Found** by two independent testers (models), on real processes of 29166018; also as B2406. It was drafted at an ordinary or a wiped peer, without a refusal.

**Cause.** The draft guessed from the log's age whether it lacked heads. No log shows what it lacks.

**Fix.** A peer that has witnesses must have copied all heads. Only a peer without any is still judged by its log. The cost: an ordinary station never drafts a rotation.

**Test.** `TestFirstRotationNeedsAPeerThatKeepsOldHeads`.
