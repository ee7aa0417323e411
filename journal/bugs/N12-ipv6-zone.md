# N12: a pinned link-local address never connected

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** Peers with two interfaces that pinned `[fe80::2%radio]:7450` opened no link.
- **Cause.** The batched socket omitted `sin6_scope_id` in both directions.
- **Fix.** `daemon/zone_linux.go` converts between zones and interface indexes.
- **Test.** `TestPinnedLinkLocalAddressIsReachedOnItsInterface`, on real processes.
- **Cost.** While such an address is in use, the interfaces are listed twice more every 10 s.
