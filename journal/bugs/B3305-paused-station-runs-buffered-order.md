# A paused station ran the cancelled orders in its socket's buffer

**Found** by an independent tester (a model), on real processes. 29166018 has it too.

**Symptom.** After a pause of 20 s, 6 of 6 stations at 150 kbit/s ran "open", 10 s after "close" had been confirmed.

**Cause.** An order names the successors that its sender held when it sent it. The kernel kept those datagrams during the pause, and they counted as new arrivals. The successors were still in the sender's full window.

**Fix.** After a pause, a peer discards the datagrams that have waited for over 5 s, so it neither runs nor relays them. The sender repeats them. A pause is a time in which a datagram has waited and none was read.
Discarding every such datagram was the first attempt. A starved witness that takes its link for slow keeps a longer backlog, and then confirmed no start.

Holding every order that was issued before the start until the catch-up also ended this case. It did not end B3306, where the only partner of the catch-up lacks the cancellation too.

**Tunnels.** TCP has no timestamp for each datagram. The hold of a delayed order timed out after 10 s, before the sender's answer came, and 3 of 6 real stations ran a cancelled order.
A peer now discards what its tunnels deliver in the second after a pause. None of 6 ran one.

**Test.** `TestOrderInTheSocketOfAPausedStationDoesNotRunAfterItsCancellation` and `TestOrderInTheTunnelOfAPausedStationDoesNotRunAfterItsCancellation`.

**Cost.** The orders of a pause are sent again.
