# K67: a relay that discards a slow publisher's pieces delays the order beyond 60 s

- **Found by** runs of `TestPublishedOrderSpreadsAfterItsPublisherHasRestarted` on other seeds.
- **Symptom** (simulated, 80 seeds). 32 KiB from NB-IoT reach the relays in 25 s on average if an honest relay gets the first turn.
  In the 29 seeds in which the discarding relay gets it, they take 47 to 64 s, and 60 s or more in 6.
- **Cause.** `admitUpload` gives the first relay strict priority. In a trace, it took 28 of the first 34 pieces and 30 s, before the second relay started in earnest.
- **Test.** `TestRelayThatDiscardsPiecesDoesNotDelayASlowPublisher`, an expected failure with the promised 30 s.

## Why it stays open

Failed attempt: three changes to `admitUpload`, all reverted.

- Equal priority for the second relay: 18 to 75 s on 30 seeds, and the honest case became slower.
- A turn of at most twice the transmit time: 50 to 62 s in the slow seeds of those 30.
- Promoting the second relay once the first has stopped asking: 44 to 69 s in the slow seeds of 80, which is within the spread.
