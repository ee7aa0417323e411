# R6: orders above the header of a sorted sheet were dropped

**Found by** an independent tester (a model) of drafting, `publish` and `coverage`.

**Symptom.** Five rows that were sorted together with their header gave two orders, without a message.

**Cause.** Up to 50 lines above the header counted as titles, whatever they held.

**Fix.** Such a line is a title only if it has one filled cell, or is a label with a value. Any other is refused with its line number, in rosters too. Parsing the line as an order was rejected, because a row with a typing error would again vanish. From the same tester's leads: a repeated header is recognized in any spelling, one with other columns is refused, a Markdown rule is skipped, and formula errors of other languages are refused.

**Test.** `TestSheetThatWouldLoseTextIsRefused` and `TestDecorationDoesNotBecomeOrders`.

**Cost.** A title of several cells above an order sheet must be deleted.
