# A remembered write function was not abandoned

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A unit took only function 16 at one register, and only 6 at another. After an order for the first, a command for the second failed unwritten.

**Cause.** `writeWords` fell back from 6 to 16, but not from a remembered 16 to 6.

**Fix.** It tries the other function after either is refused as illegal, which proves that nothing was written.

**Test.** `TestRefusalOfTheRememberedFunctionSelectsTheOther`.

**Cost.** One more request if a unit refuses both.
