# The pages cut an order's text after 256 bytes

**Found by** an independent tester (a model).

**Symptom.** A notice ended without "Do NOT reopen the outlet valve", on the technician's page, in the preview and in a station's details.

**Cause.** They all used the summaries of lists.

**Fix.** These views and a proposal's details have the whole text. Lists and events keep the cut one, which the page marks.

**Test.** `TestTechnicianPageShowsWholeTextsAndOthersCancelledOrders` and `TestConsolePageShowsTheWholeTextBeforeItProposes`, in Chromium.

**Cost.** One request to the peer for each long text that is shown, at each refresh.
