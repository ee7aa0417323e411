# Q12: a logger's `applied` hides a missing result

- **Found by** an independent tester (a model) of the consumer fixes, by reading.
- **Symptom.** `coverage --applied` passes although the subscriber of an MQTT bridge has confirmed nothing.
- **Cause.** In the receipt, `applied` outranks an acknowledgement without a result.
- **Fix.** If a consumer has ever reported `applied`, its acknowledgement without a result outranks another's `applied`.
- **Test.** `TestResultOfLoggerHidesNoResultThatSubscriberOwes`.
- **Cost.** One manual result for a display makes its station `stored` until that consumer is deleted.

## A subscriber that has never reported

That left the case in which the MQTT subscriber has no result at all. A logger beside an MQTT actuator and a handler beside an MQTT display sent the same requests, and the code resolved that doubt as success,
as an independent reviewer (a model) noted. The MQTT bridge now opens its consumer with `awaits_result`, which ranks its acknowledgement above another's `applied`.
Doing so for every acknowledgement without a result would let each logger hide a handler's result. A program of one's own that forwards orders must set the option itself.

- **Tests.** `TestResultOfLoggerHidesNoMissingResult`, `TestMQTTBridgeAwaitsAResultByDefault`.
- **Cost.** A handler beside an MQTT display is `stored` unless the bridge has `--awaits-result=false`. An earlier daemon refuses the option, so it must be upgraded before the bridge.

## Why it stays open

Proof: take a consumer without `awaits_result` that has never reported `applied`, and acknowledges an order without a result, beside one that reports `applied`. In one history the first is a logger and the second
drives the actuator, so the station is `applied`. In the other the first forwards to a silent actuator and the second is the logger, so it is `stored`. Their requests are the same.
Reversing the default would only move the wrong answer to the first history. An independent tester (a model) noticed that this case had left the README; `TestResultOfLoggerHidesNoMissingResult` has it as an expected failure again.
