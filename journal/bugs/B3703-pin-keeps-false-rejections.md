# A pin kept the rejections of abandoned keys

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two keys of a false rotation rejected a proposal. After the pin, one true rejection closed it, and three true signatures were refused.

**Cause.** A rejection had a name and no key, so the recount after a pin attributed it to the true administrator of that name.

**Fix.** A rejection records the key's fingerprint, and the recount removes it if the pinned generation has another key under that name. A new rejection recounts first. A rejection that an earlier release has saved has no fingerprint, and stays. A proposal that was closed before the pin stays closed.

**Test.** `TestPinRemovesTheRejectionsOfTheAbandonedGeneration`.

**Cost.** The optional field `fingerprint` in the console's database and API.
