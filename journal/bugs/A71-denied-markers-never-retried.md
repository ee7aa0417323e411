# A71: after a denied marker, the bridge never tried the markers again

- **Found by** an independent tester (a model) of the MQTT and delivery fixes.
- **Symptom.** Mosquitto had `max_queued_messages 0`, and an access list without the markers. The operator extended the list by a reload. A crash of the broker then lost a command, and nothing reported it.
- **Cause.** The fix of U76 (8b16887a) exempted a denied marker from the retries. The reload kept the connection, which therefore never used markers.
- **Fix.** A denial is retried like a suspected refusal, with the same growing delay. Commands of that time are checked once the markers are readable.
- **Test.** `TestLostCommandIsReportedAfterAReloadHasGrantedTheMarkers`.
- **Cost.** While the denial lasts, each retry repeats the setpoints, up to twice. By reading: once the markers are granted, unapplied commands of the last 24 hours fail as in doubt if the broker has denied the will of their connection.
