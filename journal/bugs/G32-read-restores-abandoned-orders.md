# G32: reading one abandoned order restored the others

- **Found by** the developers (models), in a search for untested branches. It was shown by a unit test only.
- **Symptom.** After a pin, the read of an order with signatures of the abandoned branch put every other abandoned order back into the index.
- **Cause.** Since the fix of G27, `DropAbandoned` takes the whole list and restores what that omits. The read path still passed one ID.
- **Fix.** It passes the earlier ones too.
- **Test.** `TestReadOfOneAbandonedOrderRestoresNoOther`.
