# Finding the difference between two sets of orders

All figures are simulated, at 20% loss.

## Problem

A returning peer lacks one long run of orders, a peer after a partition lacks scattered ones, and a peer that lost a push lacks one.
The cost must follow what is missing, round trips can take 2 s or more, and the partner may lie. 60,000 simulated peers
must share one index.

## Options

| option | result |
|---|---|
| XOR of IDs | Rejected by argument: any 257 IDs contain a subset whose XOR is zero. |
| A hash keyed for each link | Rejected by argument: every comparison would rehash the history, and nothing could be shared. |
| Rateless IBLT | Not built. It was the alternative if round trips missed a target, and they did not. It also needs a pass over the history for each salt, and yields no newest-first order. |
| Salted hash of count and sum; a differing range is split 24 ways (commit `f903c1c`) | Built first; see below. |
| **The same, with a checksum and a split by the difference in count** (commit `9424586`) | Chosen. |

With a history of 9,000, from one partner (`BenchmarkGapCost`, 10 and 20 seeds):

| case | fixed split | checksum and adaptive split |
|---|---|---|
| one old order, round trip 0.1 s | 4 queries, 930 search bytes | 1 query, 186 bytes |
| one old order, round trip 2 s | 7 queries, 28 s | 1 query, 12 s |
| 75 scattered, 0.1 s | 6 queries, 18,215 bytes | 2 queries, 7,017 bytes |
| 75 scattered, 2 s | a seed had only 52 orders after 2 minutes | 2.1 queries, 23 s |

The wrong guess was that a wide split is cheap. It costs 24 fingerprints for each gap at each level, which at the long round trip
overflowed the query size, and then ran into the budget meant for lying partners. With the checksum a range is finished as soon as
it lacks one order, so the depth no longer depends on the history: ten times as much adds 2% to the search bytes.
The two changes were made together, since the adaptive split only pays when such a range ends the search.

## Who compares

- Queries cover held *and listed* orders. With eight partners the listing arrives once.
- Peers that return together searched each other's half-filled sets: one sent 83 queries in 4 s and found nothing. Such searches
  now wait, and end once the partner has been overtaken. That last step alone cut queries from 4.1 to 2.7 for each of 500 returning peers.
- A final digest sent while live bodies were still arriving made every relay search its slow neighbor. Sending it only when nothing is missing
  cut the queries that a 9.6 kbit/s peer receives in a burst from 38 to 12, nearly all of them now from hostile peers.
- Asking the fastest partner first meant asking five stalling hubs in a row, which cost 7 s. With a random factor on the ranking, the last
  controller of `catch-up-mixed` went from 77–84 s to 76–78 s (three seeds).

## Permanent differences

Narrowing each link's range to what both can serve was considered. It hides an order that is signed long before it is published.
Remembering the difference in count needs three numbers for each link, and is unchanged by orders that both sides add.

## False listings of two more kinds

Found by review; simulated, in `listing_test.go`.

- **Unsealed orders.** The seal refuses them before any signature check, so anyone can create them, and they earned the credit
  of a delivery. One partner that listed them as the newest stretched 100 orders at 25 kbit/s from 18 s to 208 s. A backoff for each
  was rejected without measuring, because honest peers hold such orders after a rotation in another partition. The partner now backs off
  only while another may have real orders: 25 s with one such attacker, 36 s with three, and no change if all holders are honest.
- **False issue times.** A real ID listed with a time beyond every honest digest made its lister the only source. A silent one
  delayed 16 orders by 55 s, and with a very slow certified uplink four of them had not arrived after an hour. Later listers now
  become sources, and the first order that disproves a listed time suspends its lister: 6.4 s.
