# N7: a first catch-up stalled if the orders named many devices

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** A station got 2,275 to 2,762 of 3,000 orders, and the rest only as its quota refilled.
- **Cause.** The quota assumed 550 bytes for each envelope, but clients were charged the real size. The credit of live orders had the same error.
- **Fix.** Catch-up is charged at most the assumed size, since the index does not know the real one. The live credit uses the real size.
- **Test.** `TestOrdersWithManyTargetsFitTheQuota`, which fails without the fix.
- **Cost.** A leech that requests only the largest envelope draws more bytes within its quota, by calculation at most about 8 times.
