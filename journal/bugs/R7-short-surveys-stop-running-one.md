# R7: four short surveys stopped a running one

- **Found by** an independent tester (a model) of the control room's commands.
- **Symptom.** A survey that waited for gates got no more receipts, and ended with closed gates as `pending`.
- **Cause.** A forwarder kept 4 surveys of all operators and evicted the oldest. It then took that survey's rounds for replays, because it remembered only the nonce. Two operators within their limits had the same effect.
- **Fix.** A forwarder remembers each survey's operator, orders and latest round, and a later round resumes it. It keeps 12 surveys and 4 of one operator, and first suspends those without pending stations.
- **Alternatives.** A better choice of the evicted survey is not enough: a round without pending stations also occurs between two refreshes, and R8 needs no eviction.
- **Test.** `TestShortSurveysDoNotStopARunningOne`, and `TestEveryOperatorCanRunItsLimitOfSurveys` with 6 and 15 surveys. Both failed before the fix. [Y52](Y52-lost-polls-delay-a-receipt.md) describes a later change of the first.
- **Cost.** Several operators can make a forwarder hold three times as many queues. One operator cannot.
