# The manual's cancellation drafted a tombstone for lack of a roster

**Found by** an independent tester (a model).

**Symptom.** A pump stayed at the mistaken value, although `roster.csv` was beside the chain file.

**Cause.** The default found only enrollment's own file name, which the manual never uses.

**Fix.** `order cancel` also takes `roster.csv`, if that has a certificate of this network. Without a roster, the tombstone's reason says to give one.

**Test.** The script `order_cancel_roster`.

**Cost.** None.
