# Heads, lower orders and complete seals

**Problem.** The order in force aged out with the retention window (K9, A102), and a disk cap could delete it (H71, H73, E47, J11). Polling, backlog holds and republication messages, about 900 lines,
tried to get pruned orders back. Commands were outside their subject's sequence (U12), and clocks dated orders that a seal omitted (K38, M22).

## Lookup

| Option | Result |
|---|---|
| One list for each subject, by rank | Not built. A station would pass over the whole history of a subject, and over 60,000 other devices that share it |
| One list for each target, by subject, kind and rank | Chosen. 1 µs for a subject, and 0.4 s for all 120,000 heads, among 2.2 million orders (`BenchmarkHeads`) |

The table is built at its first use, shared by clones, and merged in linear time. Sorting all entries by subject text took 5.0 s, and grouping them first takes 1.1 s.
A temporary table of the recent orders for each lookup was 23% of the simulator's time with busy subjects, so the recent run now keeps its own sequence.
Listing heads was 41% of `regional-rejoin`. Walking the series in turn made that 28%. A small table of the early orders, and sharing the universal heads among stations, made it 7%.

## Comparison

Pages carry claims, and the ordinary transfer fetches the orders. Envelopes in the pages would have needed their own pacing, quotas and retransmission.

- **A routine comparison covers only the heads from before the window.** The first version compared all. A station that had missed 75 orders then got the whole list, since its displaced heads keep every fingerprint different:
  35 kB more for ten times the history. Now it gets one page of 9 bytes.
- **A fence also asks for the heads as of its time.** Counterexample to plain heads: setpoint S, command C1 has run, wipe, new command C2. The heads are S and C2, so S would undo C1. A displaced head is therefore kept for a further window.
- **A checksum restarts the paging.** A late order can displace a head that no page has listed yet, while it is itself above the bound.
- **A fence lists damaged heads and omits pruned ones.** Earlier releases pruned every old command, so listing those would keep each fence open for ever.
- Tests found three errors. A new witness remembered that it had refused other targets' old heads. A station did not request the seal page of a head that was still in its own window.
  A fence passed a head that the local seal omitted while the supplement was on its way, and ran the setpoint below it.

The retention gap stays, against the first plan: it is what makes a station compare after an outage without a restart, and keeps it unsynchronized until then.

## Lower orders

Deferring a command like a superseded order would need no new message, but an urgent command would wait for a chain of round trips without a bound, and so would relaying. The names only make the actuator wait.

Simulated: 44 peers, two desks, 300 orders a minute on 60 subjects, 35% commands, 20% loss, outages of 10 s every 100 s. Each run has 66,000 deliveries.

| Seed | `overtaken` without names | With names |
|---|---|---|
| 1 | 93 | 74 |
| 2 | 60 | 14 |
| 3 | 112 | 65 |

That is 1.3 and 0.8 in 1,000, before relays passed names on.

## The window without a known time

A window that does not move would start at 0 after a restart, so every digest would differ. Saving the last known time costs a write for a rare case. The device's clock limits the window instead, and pruning waits for the known time.
A postdated order and a fast clock together can then refuse a genuine order until the time is known. The window then moves back, and the peer compares again.

## Seals

A seal of the whole generation would close M22, but would force a rotation within 4.8 years. With heads, M22 remains only for an order that another had displaced.

An unlisted order that was valid at the upgrade stays valid on that device, which departs from "valid only if listed". Otherwise every standing setpoint from before the last seal would vanish from `current`, and raise the alarm for unsealed orders.

## Earlier releases

The capability is a spare bit of the link's claim. A flag in the chain head added a byte to each handshake. Peers without it are offered and listed no tombstone, since they would refuse it at every comparison.

K12 remains as two equal histories: a crash before the journal has a header, and the loss of that packet.
