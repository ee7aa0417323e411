# LANs, IP versions and source addresses

**Problem.** On real processes, IPv6-only peers knew only their bootstrap peers, and two peers of one site had no link without the uplink.

- **LAN search** is a broadcast signal on the peer's own socket. Multicast DNS would need a second port and a library, and would not be limited to one network.
  Passing private addresses through bootstrap peers fails for a tablet that arrives after the cut. With six metered peers, an order first stopped after
  one hop, because a leaf forwarded nothing to another leaf.
- **Alternate addresses** are claims. Proving them would take a second handshake, and a bootstrap address in each family at every relay.
  Giving IPv6 entries to everyone who asks over IPv6 would concentrate dual-stack peers on few relays, so the query says whether it has both.
- **Source addresses.** Always answering from the last destination would keep a station on a dead interface after its default route changes.
  So a source is fixed only where it differs from the routing table's choice.
- **Another network** cannot be told from silence by protocol packets, which fail the first MAC. `doctor` has its own 24-byte probe. It makes a
  peer visible to a scanner, but reveals no network ID and amplifies nothing.
