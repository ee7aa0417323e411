# The technician's page showed another group's cancelled order as current

**Found by** an independent tester (a model).

**Symptom.** It had no mark, and its cancellation showed the cancelled order's time as "Issued".

**Cause.** The page marked only the device's own orders. A cancellation is dated directly after its order.

**Fix.** Another device's order is no longer in force once higher ones name all its targets. Each row has the time of its arrival, and then its date.

**Test.** `TestTechnicianPageShowsWholeTextsAndOthersCancelledOrders`.

**Cost.** The tablet has no roster, so an order for a device is not marked if only its group's order replaces it.
