# F10: `next` ignored its request body

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A replaced process that sent its epoch in the body got a command.
- **Cause.** The body was discarded.
- **Fix.** Any field is an error. From leads: so is a stray brace after any JSON body, and a `PUT` without a body keeps the consumer's filters.
- **Test.** `TestConsumerRequestsNeitherIgnoreFieldsNorDropFilters`. It fails at f9d45ab.
- **Cost.** Resetting the options takes the body `{}`.
