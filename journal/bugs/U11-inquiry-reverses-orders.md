# U11: a command ran after the later setpoint, because it waited for an inquiry

**Found by.** An independent tester (a model) of the second recovery fixes.

**Symptom.** At a wiped station whose uplink stalled, the log had "open", "close", and the actuator ended on "open".

**Cause.** U1's fix listed two kinds of hold that delay a subject. K8's second inquiry is a third.

**Fix.** The core says whether a hold has a timeout, which includes any open inquiry. Such a hold delays the later orders of its subject, and those that may not overtake them; without the last part, a command overtook one that waited but was not held. Waiting for every `HoldSnapshotListing` was rejected: listings take minutes on a slow link, and have no timeout.

**Test.** `TestSetpointDoesNotOvertakeACommandUnderInquiry`, `TestHoldOfAnInquiryHasATimeout`, `TestCommandDoesNotOvertakeACommandBehindAShortHold`.

**Cost and limits.** Those orders wait up to 20 s plus the downlink's time for 48 KiB, which can exceed their deadline. An order that the listings still hold after that is overtaken, as documented.
