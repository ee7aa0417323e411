# B76: a large order never reached a broker behind a slow path

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** At 56 kbit/s, each attempt at an order of 64 KiB was aborted after 10 s.
- **Cause.** The timeout for a PUBACK did not depend on the packet's size.
- **Fix.** It grows by 1 s for each 1,000 bytes. The read of a retained order gets the timeout of the largest message.
- **Test.** `TestLargeOrderCrossesASlowPathToTheBroker`.
- **Cost.** A path that dies during a large order is noticed by the keep-alive, within 60 s instead of 10 s. By calculation, the keep-alive also sets the lowest rate for 64 KiB, about 25 kbit/s.
