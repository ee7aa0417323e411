# R107: one of two units with one key lacked the alarm

- **Cause.** A relay cannot tell a clone from a restart, so only the unit that can still read the old link's close gets the report. That unit then left the link to the other for 6 hours.
- **Fix.** It takes the link back three times at once, so the other gets three reports. A unit that misses one sees a reset link and dials again, which repeats the exchange. Relays need no change.
- **Rejected.** An acknowledged close would keep two sessions of one key open, and would still tell only the displaced unit.
- **Cost.** Six more handshakes for each contested link.
- **Test.** `TestCloneThatStartsLaterGetsTheAlarmToo`, on 8 seeds with 20% loss. The two process tests have four peers and packet loss again.
