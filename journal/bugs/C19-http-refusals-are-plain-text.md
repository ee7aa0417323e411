# C19: the API answered malformed HTTP with plain text

- **Found by** an independent tester (a model) of the clients and the API's limits.
- **Symptom.** An oversized header got status 431 with plain text, and an unescaped space in a query got 400 with plain text. The manual promised an error object for every error.
- **Cause.** `net/http` writes these responses itself, before any handler runs, and has no hook for them.
- **Wrong guess.** The manual first got an exception for them. A reviewer called that a weaker promise.
- **Fix.** The connection knows whether a handler's response is being written. Any other write is the library's own, and `convertRefusal` gives it an error object and keeps its status.
  Matching the library's text instead could have changed a payload that looks like it.
- **Test.** `TestRefusalsOfTheHTTPServerAreErrorObjects`, whose five cases fail without the fix.
