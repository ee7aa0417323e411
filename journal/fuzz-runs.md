# Fuzz runs of the wire parsers

Each target ran for 2 minutes with `-parallel 1`, on a busy machine. The targets that build a fleet for each input reach few inputs in that time.

| Package | Target | Inputs | Result |
|---|---|---|---|
| `chain` | `FuzzHead` | 1,058,643 | no failure |
| `chain` | `FuzzMessages` | 815 | no failure |
| `checkpoint` | `FuzzDecoders` | 1,415,610 | no failure |
| `link` | `FuzzHandlePacket` | 31,024 | no failure |
| `link` | `FuzzRestoreAccess` | 403,480 | no failure |
| `orderset` | `FuzzDiscounts` | 277,205 | no failure |
| `overlay` | `FuzzInput` | 213,526 | no failure |
| `peer` | `FuzzAlteredMessages` | 1,061 | no failure |
| `peer` | `FuzzAuthenticatedMessages` | 2,748 | no failure |
| `peer` | `FuzzEveryMessageKind` | 4,460 | no failure |
| `peer` | `FuzzSignals` | 4,991 | no failure |
| `peer` | `FuzzWitnessAndSuccessorMessages` | 3,543 | no failure |
| `probe` | `FuzzResponder` | 1,103,747 | no failure |
| `reconcile` | `FuzzHandleMessage` | 23,601 | no failure |
| `record` | `FuzzAmendment` | 311,090 | no failure |
| `record` | `FuzzBatch` | 706,667 | no failure |
| `record` | `FuzzCertificate` | 1,106,184 | no failure |
| `record` | `FuzzChain` | 39,415 | no failure |
| `record` | `FuzzEnvelope` | 1,064,331 | no failure |
| `record` | `FuzzFile` | 394,711 | no failure |
| `record` | `FuzzRotation` | 1,324,869 | no failure |
| `record` | `FuzzText` | 726,887 | no failure |
| `session` | `FuzzHandleDatagram` | 30,964 | no failure on the second run; see below |
| `survey` | `FuzzDecoders` | 256,425 | no failure |
| `transfer` | `FuzzMessages` | 18,565 | no failure |
| `wire` | `FuzzReader` | 2,960,865 | no failure |
| `witness` | `FuzzCounter` | 33,686 | no failure |
| `witness` | `FuzzDirectory` | 1,702,493 | no failure |
| `witness` | `FuzzListing` | 1,284,303 | no failure |
| `witness` | `FuzzListingRequest` | 1,523,899 | no failure |

## What was missing

- Connectionless checkpoint messages, which need no certificate, had only their decoders tested: `FuzzSignals`.
- Random bytes never match the nonce of a survey, query or request, so the code behind that check was not reached: `FuzzAlteredMessages` alters real messages.
- The head and the discounts had no test of their own: `FuzzHead` and `FuzzDiscounts`.

## The one failure

`FuzzHandleDatagram` found a collision reply of 13 bytes that causes 307. Those are the dial's own initiation, which goes to the dialed address, at most six times, and only for a reply whose MAC covers the dial's ephemeral key.
No forged source gains anything, so the test's rule was too wide. It now exempts exactly that packet, and has the input as a seed.
