# Results beyond the room of a state receipt stayed unknown

**Found** by an independent tester (a model), on real processes of 29166018. Of 600 commands with mixed results, 170 stayed `unconfirmed`.

**Cause.** Each survey of orders took the same newest 64.

**Fix.** It takes up to 1,000, those without a result first, and another follows if that was not enough.

**Test.** `TestHeadsBeyondTheRoomOfAReceiptAllGetTheirResults`.
