# B48: a reversal was not reported, or its report was erased

- **Found by** an independent tester (a model) of the clients and bridges.
- **Symptom.** A late command undid a later one. The report ended when a third command reached no subscriber, and was missing if the later one had run under another name or on a lost disk.
- **Cause.** Any later handout deleted the record, and only an order with a result could be reported.
- **Fix.** The record keeps its predecessor, which applies if the handout had no effect. A command that may have run is reported too, with a reason of its own.
- **Test.** `TestReversalOutlastsALaterOrderThatHadNoEffect` and `TestReversalOfACommandOfALostDiskIsReported`.
- **Cost.** A recovered command that never ran can be reported as reversed. That is [Q53](Q53-unrun-command-is-reported-as-reversed.md). The promise check accepts `order_reversed` for such a command if it is in the log.
