# K45: a handshake flood from a device's own public address delays its links (open)

- **Found by** a model's analysis (`session-handshake.md`).
- **Symptom.** In virtual time, a relay gets 1,000 initiations a second from the ports of one address. Of 20 honest peers behind that address, 14 have no session after 30 s.
  That breaks the delivery in 30 s and the catch-up in 2 minutes for a station without links, if the flood covers every relay that it knows.
- **Cause.** An address with many unfinished handshakes shares 1% of a core.
- **The other two exposures.** Diverting a session takes a captured packet of it, so the path is not honest. No promise keeps a certificate secret.
- **Test.** `TestPeersJoinFromTheAddressOfAFloodWithManyPorts`, an expected failure.

## Why it stays open

Failed attempt: at a flooded address, each claimed serial number got three handshakes in a period, and further ones were dropped before any public-key work. Peers without a session after 30 s, of 20 (simulated):

| Initiations a second | Before | Attempt | Attempt, with the victims' own certificate replayed |
|---|---|---|---|
| 1,000 | 14 | 0 | 15 |
| 5,000 | 17 | 7 | 19 |
| 20,000 | 19 | 12 | 19 |

It was reverted. Reading an initiation alone exhausts the share at the required rate, the victim's certificate is visible behind its NAT, and invented serial numbers avoid the count.
An initiation proves nothing before a signature check, so a fix needs the CPU that orders need, or a secret that a station which has never met the relay does not have.
