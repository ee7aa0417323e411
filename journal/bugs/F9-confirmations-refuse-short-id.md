# F9: `/v1/confirmations` refused short IDs

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** An unambiguous ID of 8 digits got status 400.
- **Cause.** The endpoint parsed IDs by itself.
- **Fix.** It uses `ResolveOrderID`.
- **Test.** `TestConfirmationsAcceptShortOrderID`. It fails at f9d45ab.
- **Cost.** None.
