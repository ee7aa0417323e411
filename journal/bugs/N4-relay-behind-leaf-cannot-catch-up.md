# N4: the only relay behind a metered peer could not catch up

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** The station had none of 20 missed orders after 150 s.
- **Cause.** The leaf rationed every relay if the leaf itself had other relays, whether or not the client could reach them.
- **Fix.** A relay subscribes to a leaf only for lack of other sources, so a subscriber is served under the ordinary quota (`IsDependent`).
- **Test.** `TestRelayCatchesUpThroughAMeteredPeer`, which fails without the fix. The client of `TestRelayCannotMakeLeafUploadOldBodies` had only the leaf as a neighbor, so that test
  asserted the bug. It keeps its limit for a client that does not subscribe, and `TestSubscribedRelayDrawsOnlyItsQuotaFromALeaf` bounds one that does.
- **Cost.** A hostile relay that subscribes drew 5.4 MB from a leaf with a log of 2.1 MB in 21 minutes (simulated). It could draw that quota before, as a leaf.
- **Review.** An independent tester (a model) of the transport fixes judged those two tests weaker against a hostile relay than the one at f9d45ab. The limit of 100 KiB holds only because the test
  filters out a subscription that any relay can send, and the subscriber's limit is 6 MiB. Neither test reconnects or requests large envelopes, so that is not the worst case.
- **A further stall.** In 1 of 59 restarts of both peers on real processes, on a busy machine, the station still had 17 of 20 orders after 150 s. See [N22](N22-notification-lost-after-final-digest.md).
- **Open.** `TestSubscribedRelayCannotMakeLeafUploadOldBodies` restores the original case as an expected failure.

## Why it stays open

Proof: a hostile relay can run the honest program on an empty disk behind a firewall that passes only the leaf. The leaf then receives exactly the packets of an honest relay that has lost its disk and its other paths.
That one must get the whole log, and this test demands that the other gets at most 100 KiB. Serving only pinned relays would bring back the stall for all others, and deadlines outrank byte budgets.

The manual's remedy was to revoke the relay, but nothing named it. A metered peer now reports `upload_excessive` for a device that has drawn two quotas beyond one in each 30 days, and at least 1 MiB. It limits nothing, so no deadline moves.
A lower quota was not built: it would stall a station that loses its disk once more than the limit allows. In `TestMeteredLeafNamesTheNeighborThatKeepsFetchingItsLog`, four catch-ups all complete; two raise no report, and four do.
The count survives a reconnection, but not a restart of the metered peer.
