# A42: a station that had detected its image still repeated a command

- **Found by** an independent tester (a model) of the core.
- **Symptom.** An image from before the end of a recovery was restored. The log said that a witness had a later counter, yet a command ran again as `attempt` 1.
- **Cause.** The start asks for listings with the age of the image's log. The counter then reopens the snapshot with a new age, and an answer does not say for which age it holds. The answers to the first requests closed it.
- **Fix.** A change of the age closes each link that has carried a dated request. An echoed nonce would not have worked with witnesses of the second release.
- **Test.** `TestImageFromDuringARecoveryRepeatsNoCommand`. Its first form passed without the fix, because it lacked a boot ID and so simulated a reboot.
- **Cost.** Those handshakes, in that case alone.
