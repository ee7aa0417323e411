# A forgotten or unusable token counted as no later token

**Found** by a review of the code at 29166018 (by a model).

**Cause.** A registrar dropped its lowest known values beyond 16, and knew every token below the rest. A witness ignored a saved token that it could not decode, and withheld one whose enrollment key a pin had abandoned.

**Fix.** - The lowest known value stays until a majority has stored a later token. Only then does the disk drop the oldest ones, with one more write in about 8 starts.
- A witness with an unreadable token copies the tokens of the others before it serves, as after the loss of its disk.
- A witness states a token of an abandoned enrollment key if the asker's own device key has signed it. That of another device key still counts as none: whoever holds the abandoned key could have made it.

**Test.** `TestManyUnsentTokensHideNoLowerTokenOfAnotherUnit`, `TestWitnessThatHasMissedManyStartsCausesNoFence`, `TestWitnessWithAnUnreadableTokenHidesNoImageOfAStation`, `TestTokenOfAnUnknownEnrollmentKeyExposesAnImageWithTheSameDeviceKey`.
