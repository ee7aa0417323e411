# The payload 1.200 reached the PLC as 1.2

**Found by** an independent tester (a model).

**Symptom.** A spreadsheet with decimal commas saved 1200 so, and its signers read 1200.

**Cause.** The map refused that form in its own cells, but not in payloads.

**Fix.** A sheet's payload cell and `--map` refuse it, and name both unambiguous forms. A bridge still obeys such an order, since one may be in force.

**Test.** `TestSheetRefusesANumberWithAnAmbiguousSeparator`, and the script `order_ambiguous_input`.

**Cost.** A fraction such as 1.125 needs a fourth decimal. A single order without `--map` is opaque, and is not checked.
