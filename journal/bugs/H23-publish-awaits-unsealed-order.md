# H23: `publish` waited for minutes for an order that had missed a seal

**Found by** an independent tester (a model) of recorded histories, as a lead. A simulation confirmed it.

**How it showed.** For 60 kB, the wait took 112 to 152 s on NB-IoT and 226 to 390 s on UHF, although no peer could confirm the order.

**Cause.** The timeout allows for the upload, and each piece that is sent renews it.

**Fix.** Once the peer knows that the order is unsealed, the call ends 10 s after its start.

**Failed attempt.** Dropping only the allowance left 178 s on UHF, because the publisher kept sending pieces. It still does, at the cost of its uplink.

**Test.** `TestConfirmationOfAnUnsealedOrderAwaitsNoUpload`.

**Cost.** An order that is adopted later needs another `publish` to be confirmed.
