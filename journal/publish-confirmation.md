# When a publication is confirmed

## Problem

`publish` returned when the entry peer had the order. Eight confirmed orders were lost with such disks in 24 minutes of faults.
Under a disk cap, the entry peer also pruned orders before its neighbor had them, in 26 of 44 runs of one test on a busy machine.

## Decisions

- **Ask, and let the holder answer when it has synced.** Offers and digests say that a peer holds an order in memory, and cost an attacker nothing.
- **Store and confirm are two steps** in the core and the API. A batch is stored in its given order, which decides `superseded`, and is
  then confirmed with one wait. Sending the records concurrently instead would have needed one connection and one body in memory for each.
- **A witness may vouch for the second copy.** A station on a spur has one link, and could otherwise never publish. The same answer says
  when the witness knows no third peer, which is how a network of two is recognized. A network of three with one peer down confirms nothing.
- **A superseded duplicate exits with 0.** Repeating a batch must be harmless, and its earlier rows may have been superseded by its later ones.

**Wrong guess:** that asking a few neighbors is free. In tests where six relays each published a burst, all of them asked their only
neighbor, a UHF station, which then missed deadlines. Leaves are now asked only while a caller waits.
