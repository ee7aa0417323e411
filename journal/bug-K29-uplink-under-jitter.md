# K29: jitter hides most of an uplink (open)

- **Found by** the simulator (`link-measurement.md`).
- **Symptom.** A simulated uplink of 2,000 kbit/s, with 300 ms of jitter and a queue of 50 ms, is measured as 281 kbit/s.
- **Cause.** By reading: the queue passes only 50 ms of a train, and the jitter spreads that as a slow link would.
- **Not retested.** The slow detection of a fade and of a smaller MTU (`rate-lower-bounds.md`).
- **Test.** `TestUplinkWithMoreJitterThanQueueIsMeasured`, an expected failure.

## Why it stays open

Failed attempt: subtracting the measured jitter from each train's spread gave 313 kbit/s instead of 281. A paced train of four times the jitter would take 300 kB,
six times the present limit; that was not built. [K58](bug-K58-short-queues.md) fixed the related case of trains without any sample.
