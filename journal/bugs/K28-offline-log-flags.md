# K28: `log` printed incomplete flags while the daemon was stopped

**Found by** the developers, who recorded it in `docs/integration.md`.

**Symptom.** A recovered, unsealed or possibly expired order looked like a new and valid one.

**Cause.** The offline reader used the empty assessment.

**Fix.** It consults the saved recovery snapshot and seals, and reports an expiry that it cannot decide as unknown. A successor whose body has not arrived still shows only while the daemon runs.

**Test.** The script `log_offline`.

**Cost.** Without a trusted clock, each unexpired order with an expiry shows `expiry_unknown` offline.
