# Thousands of peers on a few hubs

All figures are simulated, from one run each. A reduced fleet keeps a seed's links and faults, with 2 or 3 hubs and peers in proportion.
A fast miss is one at 100 kbit/s or more, with a witness in reach.

## Problem

The four random fleets with most fast misses had 4 to 8 hubs for 2,500 to 4,100 peers. In 5199, one 64 KiB body takes 17 s of all public relays'
uplinks together, so any waste is a miss. Traces of hubs showed six causes.

| cause | change | gain alone |
|---|---|---|
| Peers that had completed one body competed for the next with those that had not. | At an overloaded uplink, a leaf's weight doubles with each 4 s of its body's age. | Reduced 5199: from 472 fast misses to 66. |
| A client that had named every shard asked again for those whose requests had just timed out. The hub still answered both: a tenth of its pieces were duplicates. | Shards are requested in rotation. | Reduced 5199: from 472 to 221, and to 12 with the row above. |
| Three hubs with 1,024 slots each left about 100 peers behind symmetric NAT without any link. | While relays are scarce, a hub has 16 times its slots, up to 4,096, for a peer's first two links. | 5196: from 52 to 0. For the first link only, 5. No gain in reduced 5199 or 5035. |
| Each piece of a superseded body allowed a header request, which is answered at the highest priority. Leeches drew 32 of a hub's 165 MB. | Four requests for each successor. | Reduced 5174: from 15 to 3, and a fifth fewer bytes at the hubs. |
| Loss at slow clients made a hub verify its uplink again and again. It avoided the partner that it had used most, the only near one, fell to 800 kbit/s and shed its links. | Each verification ranks partners afresh. | Reduced 5174: hubs end with 827 links instead of 108, and no peer is isolated instead of 28. Misses did not change. |
| A joining crowd used up the echoes of two undeclared hubs, which stayed at 400 kbit/s for 250 s. | Half of that budget is kept for public peers. | Reduced 5196: both are hubs 10 s after the second starts, instead of not during the warm-up. With 3 or 5 hubs it gained at most 12 s. |

The last rule was measured without its present condition of 24 links. The first two did not change `basin-flood` at scale 0.02 or `max-burst` at scale 0.1.
Of eight fresh fleets with scarce relays, six passed with and without the first three rules, and the other two did not gain.
So those rules matter only near the limit of the hubs. The memory of a hub with 4,096 links was not measured.

## Links between leaves

`retireLeafLinks` had no measurement. The survey test passed without it on 8 of 8 seeds, so we removed it, and that test failed after the next rebase.
A direct count settles it: of 150 leaves that join beside 12 hubs, 130 links between leaves remain without the rule, and none with it. It stays, with that test.

The survey test had a second cause. When all packets that close a link are lost, the accepting leaf keeps the link, and forwards surveys for it.
A leaf now probes an inbound link from behind NAT after 150 s of silence, and an unresponsive leaf does not make it a forwarder.

## What is left

- 5029 needs 30 s of all hubs for one body. Its leaves have 2.6 times the hubs' uplink, but forward only whole bodies.
- Some fleets cannot pass. In 8295, all honest public uplinks together need 51 s to carry 15 s of orders to the peers behind symmetric NAT (calculated, not run).
- Hostile relays that fill the book still hide scarcity (8012).
