# N1: headers without bodies stopped every new order above 1 KiB

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** A publisher was killed while it uploaded 150 orders of 64 KiB. No peer got any later body for over 18 minutes.
- **Cause.** Each started body reserved its whole size of an 8 MiB limit, and only 128 failed requests released it.
- **Fix.** A body without progress and without a working source moves to a queue of its own (`transfer/stalled.go`). Its pieces are discarded when
  another body needs the memory. A piece, or a new offer of the whole body, brings it back.
- **Rejected.** Dropping such a body at once is simpler, but a slow link would lose a nearly complete body in each short outage.
- **Wrong guess.** The first version also stalled the only missing body. That took the margins from a relay that merely waits for its turn at a slow
  publisher, and `TestPublishedOrderSpreadsAfterItsPublisherHasRestarted` needed 61 s of 60. Over 30 seeds the two versions do not differ beyond the spread; see K67.
- **Test.** `TestHeadersWithoutBodiesBlockNoNewBody`, which fails without the fix.
