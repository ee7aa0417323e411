# Broadcast on a shared radio channel

Except under "Real processes", figures are simulated, at 20% independent loss and 20 ms of overhead for each packet. *Narrow* is 20 stations on 9.6 kbit/s, and *wide* is 50 on 60 kbit/s.
A figure for a single step is from one seed and two cells, unless it says otherwise, and the steps of one row were not measured apart.

## The problem

With ordinary links, `radio-cells` missed 42,223 of its 43,200 radio deliveries, and offered the channels 600% of their capacity. Unicast needs 0.6 s of a narrow channel for each station and order.

## The limit

An order of 128 bytes has about 430 with its envelope. A packet carries 446 in 595 bytes of air time: 64 are the signature, 25 the header and tag, 8 the frame, 28 IP and UDP, and 24 the radio's overhead.
Twenty stations need 3 copies of a lone shard, 17 shards for 10, and about 200 for 148. With 7% for beacons, a narrow cell therefore carries 57 such orders a minute, and 64 KiB take 110 to 120 s.
Measured: 50 a minute occupy 90% of the channel, and 64 KiB take 128 to 138 s.

A join takes about 1.6 s of a narrow channel, a restart's questions to three witnesses 3 s, and a first start 6 s. So no change of base can take less than the 21 s of silence plus 32 s, and no restart of a cell less than 90 s.

## Decisions

The costs of the rejected options are calculated.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who may write a packet | The base signs each one, inside the session cipher's tag | With the shared key alone, one station could poison every block. The signature costs 11% of a full packet. |
| Code | The compact code of `transfer`, over a block of the orders that have waited together | One block for each order needs 3 copies, which is 1.5 s, so 40 orders a minute. |
| Redundancy | Enough for all stations in 60% of the blocks, at a loss rate that follows the share of repaired blocks | Reports of loss would cost air time. Without loss, a burst takes 29% of the channel in place of 42%. |
| Requests | Each shard postpones the requests for its block and for those behind it | Stations do not hear each other, so only the base's packets can suppress one. |
| Order of delivery | Any. An item names its successors and lower orders, as on a link | In-order delivery would put small orders behind a body, and says nothing after a join. |
| Catch-up | A replay after the station's newest order, shared by all that join together, then one comparison | Listing 100 orders to 20 stations alone would take 85 s. |
| Starts | The existing datagrams, end to end | A base that merged them would have to be trusted for the time, or need a new protocol at the witnesses. |
| Fallback | Visits to witnesses | Gossiped neighbors push every order to each station. |
| A base's restart | Every station joins again | A saved key would reuse nonces after a restore of the disk. [Replaced later](cell-restarts.md). |

## Congestion was the hard part

The first version passed at a tenth of the scenario's size, and missed 22,750 deadlines at full size. With 50 stations, the retries of joins and starts kept the queue full, every answer came after its timeout, and the cell never recovered.

| Step | Result |
|---|---|
| Visits without pings; questions to witnesses keep to a fixed share, and pause while broadcasts are delayed | 5,400 to 21,600 missed on three seeds. The dials to the base alone filled a wide channel. |
| Dial windows that grow with the cell; two copies of a repeated repair request | 0 to 4 missed. 50 stations on 9.6 kbit/s still collapsed, at 251% offered load. |
| Each station adapts its share to the delay of broadcasts and answers (52beb51b) | Failed: 163% offered, and a restart of a narrow cell took over 590 s. A station that starts during congestion takes that delay for the least, and attributes late answers to its latest retry. |
| The base states its free air time and its new stations; links on a channel back off to 12 s | The restart took 417 s. Joins still collapsed: a dial gave up after 7 s, and a full queue's round trip is 8 s. |
| Two initiations and 10 s of timeout; the base states its recent dials, and stations keep them between 35% and 60% of the channel | No collapse with 50 or 120 stations. The restart took 245 s. |
| No routine digests | One seed had missed 226 deadlines: a single digest at the start of a burst made one station fetch nine orders by unicast, and the late shards made all others ask for repairs. |
| No probes of a silent base; dials only to a base that is heard; no polls while joining; gaps repaired by broadcast | The last order after a killed base: from 187 s to 101 to 129 s. After a censoring one: from 132 undelivered to 175 to 250 s, with up to 9 still open when the run ended. |

Wrong guesses:

- Trust in a lagging base first grew with the orders that it delivered. A block of 60 orders decodes at once, so an honest, saturated base lost it. Air time replaced that: a base that fills the channel could jam any other anyway.
- Stations first merged at the base with the most stations. A hostile standby could then take a served cell by claiming 255.
- The first failover figures were zero, because the stations had joined the standby during the warm-up.
- Missed deadlines did not show that 20% to 45% of the stations were not current. They lacked an anchor at the base's witness, and their queries had backed off to minutes.
- Keeping the link to a witness open in the fallback gained little (last station 347 s in place of 414 s), since the witness ends the visit. It was removed.

## Surveys, bodies and other stations' orders

| Symptom | Cause | Change, and its gain alone |
|---|---|---|
| A survey left a fifth of the stations unconfirmed | With one relay as its neighbor, each station fetched every round, and answered in bursts | The base paces single polls, and a station sends one packet for each. All answered after 13 to 21 s in narrow and wide cells. A broadcast poll was not built: it would save a third of the air time, and need slots. |
| 4 KiB took up to 115 s in a wide cell that was 17% busy | Each small order postponed the requests for all blocks behind it | Only a backlog of 3 s does so: 12 s, on four seeds |
| In a burst of 100 targeted orders, those for other stations took 2 minutes | A short block needs three copies, so the cell's own orders took the whole channel | Other orders fill each live block, as below |

| Live blocks filled to | Missed: 128 bytes | Missed: 128 and 512 bytes | Missed: 300 orders in a minute, ten cells | Worst own order |
|---|---|---|---|---|
| Not filled | 73–254 | 305–577 | 8,700–10,900 | 33 s |
| **3 s of air time** | 0 | 60–399 | 5,400–7,500 | 37 s |
| 5 s | 0 | 0–304 | 3,000–9,500 | 51 s |

The first column has three seeds, and the others seven. A limit that shrinks with the wait of the oldest own order gained nothing beyond the spread.

## Real processes

`go test ./test/process -run '^$' -bench RadioCell -benchtime 1x -timeout 1h` starts three witnesses, two bases and a cell in network namespaces. The kernel had no netem, and `tc` has no queue that both directions share, so the test copies frames between packet sockets.
The channel has the scenario's rate, overhead, delay and loss, and no collisions. The wired side has no loss. Each figure is one run on a busy machine, between ab212a04 and cbbeefa3.

| | Narrow | Wide |
|---|---|---|
| All stations start together, until the last is served | 257, 313, 552 s | 160, 166, 190 s |
| Idle air time | 8.3% | 2.2%, 2.7% |
| 11 lone orders at the last station: median, worst | 1.8 s, 9.2 s | 0.5 s, 3.4 s |
| 100 orders at 50 a minute: median, worst | 6.6 s, 12.9 s | 0.6 s, 9.0 s |
| A survey | 14 s | 13, 17 s |
| The base is killed or withholds, until each station has the next order or is not current | 24 to 27 s | 26 to 28 s |
| That order at the last station, after the base withholds | 128, 175 s | 66, 101, 121 s |
| The same, after the second base is killed a minute later | 198 s | 88 s |

These runs found three defects that no missed deadline showed. Stations lacked the anchor of their base's witness. They preferred a silent base to a suspect one that was heard, for 10 minutes.
And a link that had timed out during the join stayed unresponsive, since an idle station sends nothing.

## Results

At ab212a04:

| Target | Result |
|---|---|
| `radio-cells` misses nothing | 0 missed on seeds 1 to 6. The worst order took 17 to 25 s in narrow cells, and 8 to 13 s in wide ones. |
| An idle narrow cell uses under 10% | 5.2% to 5.4%, and 6.0% to 6.3% with a second base. In the quarter of an hour after a first start it is 7% to 10%. |
| A lone small order reaches the last station in 5 s | 1.9 to 2.2 s at the median |
| A second base takes over | After 2 minutes if the first is killed, and 2.5 to 4.5 if it withholds |

Without cell settings, the reports of `smoke` and a small `basin-flood`, and the packet traces of two peers, were identical before and after these changes.

## What stands in the way

- A change of base is twice its floor. Joins arrive at random, so they can use only 60% of the channel, and late ones repeat the replay. Slots that the base assigns, or a session that stations keep with the standby, would remove most of that.
- The extended deadline assumes half the channel's rate, and a narrow cell carries 40% to 48%. A signed list of hashes for each large block would save 8% of the air time.
- Twenty wiped stations have their orders within 3 minutes, but their fences need about 10, since each asks three witnesses.
- A wiped station asks no witness until its replay has ended, so it does not know the time, and new commands wait (R310). With 100 orders of 1,000 bytes, one took 42 s (simulated, one seed), and up to 115 s in a real promise check.
  Asking at once took 61 s on that seed. Asking only for the time and the registration first was not tried.
- A command makes each station register again, which takes a quarter of a narrow channel for some minutes. Orders keep their deadlines.
