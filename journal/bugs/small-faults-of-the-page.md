# Five small faults of the page

**Found by** an independent tester (a model).

**Symptom.** A station had "Last contact never" beside a result. An abandoned draft's reason entered a cancellation. A second Enter proposed an unread preview. The webhook's `text` named no station. On a tablet a selected order was below the screen, with a line cut in half.

**Cause.** Each view used only a part of what was known.

**Fix.** A result advances the last contact. A cancellation starts with an empty form. The preview takes the focus. The text names up to five stations whose names can be no markup. A selection scrolls into view, in a box of whole lines.

**Test.** `TestResultAdvancesTheLastContact`, `TestConsolePageShowsTheWholeTextBeforeItProposes` and `TestWebhookAcceptsSeeOtherOnANewConnectionAndNamesPlainStations`.

**Cost.** None.
