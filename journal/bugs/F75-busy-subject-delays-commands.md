# F75: a command that waits for a stopping bridge delays the later commands of other subjects (open)

- **Found by** an independent tester (a model) of the delivery fixes, on real processes. It is the remainder of [B75](B75-stopping-consumer-stalls-another.md).
- **Symptom.** "archiver" was stopping during a handler of "valve" that took 50 s. Another consumer got a command of "valve", and its next command, for "siren", expired unread.
- **Cause.** The first command waits for the subject's lock, and no command overtakes another.
- **Test.** `TestCommandOfABusySubjectLetsNoLaterCommandExpire` is the expected failure.

## Why it stays open

Proof: a bridge finds the subject of its next command locked by a stopping one. In one history it is that bridge's new name, so "valve" must wait for the handler, and "siren" must follow "valve".
In the other it drives other equipment, and both are due. Names, options and locks are the same, since nothing declares a rename.

Not tried: a bridge that has run beside the other for long could ignore its locks. That would narrow the case, and end the protection of an operator who starts the new name first.
