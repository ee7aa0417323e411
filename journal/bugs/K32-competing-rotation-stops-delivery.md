# K32: a competing rotation stops delivery at a returning peer

**Source:** `docs/protocol.md` and `docs/threat-model.md`.

**Symptom.** A returning peer that is offered two rotations of one generation delivers nothing until `chain pin`.

**Cause.** Both are validly signed, so only an operator can choose. Nothing was changed.

**Verdict** of an independent tester (a model) of the trust fixes: no promise breaks. The promise on forks and the assumptions on old keys and double signing state this, and there is an alarm.
