# F8: each stalled large upload blocked the others for 10 s

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** Behind three stalled clients, a valid record took 29 s.
- **Cause.** The slot for large records was never taken back.
- **Fix.** It is a `connectionPool`. Its holder counts as stalled once one read has lasted 0.5 s.
- **Other attempts and options.** The first version counted the wait for the slot as a stall, which `TestLargeBodiesAreRefusedUnderTheMemoryCap` caught.
- **Test.** `TestStalledLargeUploadLosesItsSlot`. It fails at f9d45ab.
- **Cost.** A client that pauses for 0.5 s while another waits must repeat its request.
