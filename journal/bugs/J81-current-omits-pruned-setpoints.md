# J81: `GET /v1/current` answered 200 while a new station lacked pruned setpoints

**Found by** an independent tester (a model) of the core, as a lead. A developer (a model) reproduced it on real processes.

**Symptom.** A new station started behind a gateway that had pruned 201 setpoints. After 2 s, it answered 200 with no order: for 5 s, or for as long as the gateway's uplink was down. Without the cap, it answered 503 and then gave all orders.

**Cause.** A recovery does not wait for orders that are unavailable at its witnesses, and its end was the only condition of the answer.

**Fix.** The answer is 203, as after a gap, while the station is not synchronized and lacks a setpoint that its snapshot lists as unavailable. The snapshot is on disk, so that needs no link.

**Rejected by reading.** To prolong the recovery: one witness that claims to seek an order could prolong it without end.

**Test.** `TestCurrentOrdersOfANewStationAreIncompleteWithoutAPrunedSetpoint`.

**Cost.** The missing setpoint may target another group, and the answer is 203 all the same. A returning station still answers 200 during its catch-up, with or without a cap.
