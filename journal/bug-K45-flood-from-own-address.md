# K45: a handshake flood from a device's own public address delays its links (open)

- **Found by** a model's analysis (`session-handshake.md`).
- **Symptom.** In virtual time, a relay gets 1,000 initiations a second from the ports of one address. Of 20 honest peers behind that address, 14 have no session after 30 s.
  That breaks the deadlines of a station without links, if the flood covers every relay that it knows.
- **Cause.** An address with many unfinished handshakes shares 1% of a core.
- **Why it stays.** An initiation proves nothing: the attacker has valid cookies, and can replay a certificate. A larger share would give a flood the CPU that orders need.
  A fix needs a cheap proof of identity in the initiation, which is a new handshake. None was attempted.
- **The other two exposures.** Diverting a session takes a captured packet of it, so the path is not honest. No promise keeps a certificate secret.
- **Test.** `TestPeersJoinFromTheAddressOfAFloodWithManyPorts`, an expected failure.
