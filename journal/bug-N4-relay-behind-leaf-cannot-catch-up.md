# N4: the only relay behind a metered peer could not catch up

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** The station had none of 20 missed orders after 150 s.
- **Cause.** The leaf rationed every relay if the leaf itself had other relays, whether or not the client could reach them.
- **Fix.** A relay subscribes to a leaf only for lack of other sources, so a subscriber is served under the ordinary quota (`IsDependent`).
- **Test.** `TestRelayCatchesUpThroughAMeteredPeer`, which fails without the fix. The client of `TestRelayCannotMakeLeafUploadOldBodies` had only the leaf as a neighbor, so that test
  asserted the bug. It keeps its limit for a client that does not subscribe, and `TestSubscribedRelayDrawsOnlyItsQuotaFromALeaf` bounds one that does.
- **Cost.** A hostile relay that subscribes drew 5.4 MB from a leaf with a log of 2.1 MB in 21 minutes (simulated). It could draw that quota before, as a leaf.
