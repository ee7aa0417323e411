# F11: the example consumer lost a command while its database was locked

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** It printed a success, but the commit failed and no retry followed.
- **Cause.** It did not allow retries of commands, and printed before the commit.
- **Fix.** It sets `one_shot_retry` to `"always"`, which its table of IDs makes safe, and prints after the commit.
- **Test.** `TestPythonExampleRetriesCommandWhileDatabaseIsLocked`. It fails at f9d45ab.
- **Cost.** None.
