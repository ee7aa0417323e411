# V73: many denied setpoints expire a later command

- **Found by** an independent tester (a model) of delivery histories under faults. It is the remainder of A72.
- **Symptom.** Mosquitto with `max_queued_messages 0` denied a sheet of 200 setpoints. A permitted command with a lifetime of 40 s was never sent, and was reported as `expired`. Behind 50 setpoints, it took 19 s.
- **Cause.** Each denied order costs a reconnection, about 0.33 s, and the command waits for all first attempts.
- **Test.** `TestCommandDoesNotExpireBehindRefusedSubjects`, with 60 setpoints and a lifetime of 5 s. It depends on timing, so it allows the failure. Its first version did not show the bug, because the command overtook setpoints with an old issue time.

## Why it stays open

No fix was attempted, for lack of time. Nothing shows that a fix is impossible.
