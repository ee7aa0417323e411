# Where the time goes

## The questions

1. The simulator at full size: in a flood burst at 60,000 peers, what is the time until each consumer has an order spent on?
2. Real processes: with real sockets, disks and schedulers at 20,000 processes, does the time go to the same places as in the
   simulator? One machine cannot answer that: at 2,000 processes on 32 cores, the host sets the latencies ([drill](cluster-drill.md)).
3. The same processes, pushed: what gives way first at a higher order rate, and when the whole fleet loses power in a burst?
