# The session handshake and its flood defense

## Problem

A peer opens about ten links, some at 9.6 kbit/s with 20 to 40% loss, and a bootstrap peer answers 250 joins a second while
outsiders who have the genesis record flood it. The dialer usually knows only an address, not the remote's key.

## Pattern

These were compared by counting, and only the last was built.

| pattern | initiator may send after | responder's operations before it can refuse | problem |
|---|---|---|---|
| IK | 1 round trip | 2 key agreements and a signature check | needs the responder's key: 32 more bytes in every descriptor, and no plain bootstrap address |
| XX | 1 round trip, but data is unreadable until message 3 arrives | 5 | message 1 must be padded to the response's size, and any outsider obtains the responder's certificate |
| IXpsk0 | 1 round trip | 1 signature check; none if banned | an observer with the genesis record sees the initiator's certificate |

Both IX messages carry a certificate, so they are nearly equal in size and the no-amplification rule costs only 16 bytes of
padding. Leaving the link key out of the certificate, since Noise already sends it, saves 32 bytes each way. With a test
certificate and a 40-byte hello the initiation has 307 bytes and the response 283.

One session index for both directions saves 3 bytes in the response and lets a 4-byte stale reply simply echo the index.
The price is a collision packet, needed once in 16,000 handshakes at a peer with 1,000 sessions.

Simulated, 200 dials each with no expected round trip given (`go test ./internal/session -run UnderLoss -v`):

| link, round trip, loss | median | 98th percentile | bytes with IP headers, both ends |
|---|---|---|---|
| 20 Mbit/s, 10 ms, 20% | 10 ms | 1.0 s | 894 |
| 20 Mbit/s, 200 ms, 20% | 200 ms | 1.6 s | 955 |
| 20 Mbit/s, 200 ms, 40% | 451 ms | 5.2 s | 1,548 |
| 9.6 kbit/s, 6 s, 20% | 6.0 s | 14.9 s | 1,720 |
| 9.6 kbit/s, 6 s, 40% | 8.3 s | 34.9 s | 2,093 |

## CPU

`noise.DH25519` imports the private key for every key agreement, and each import multiplies the base point. Keeping the imported
keys took both ends of a handshake from 1.13, 1.15 and 1.22 ms to 0.75, 0.77 and 0.72 ms (real, alternating runs on a shared AMD EPYC,
`go test ./internal/session -run '^$' -bench Handshake`). An established session holds 414 bytes besides its certificate.

## Fairness under a flood

Simulated: 2,500 initiations a second that replay a valid certificate from proven addresses, while 500 peers join in 2 s at 20% loss
(`go test ./internal/session -run Flooded -v`).

| policy | joined within 7 s | CPU, flood alone | CPU during the joins |
|---|---|---|---|
| cookies and CPU budgets only | 132 of 500 | 14.3% | 14.3% |
| plus counts for each address and prefix | 500 of 500 | under 3% | 9 to 10% |

These runs had shares of 2, 13 and 1% and three attempts for each address. [flood-defense.md](flood-defense.md) says why they were lowered.
With the attacker on four ports of the joiners' own NAT, the figures are 58 and 100 of 100.

The first version of this test passed with either policy. Its flood came in bursts every 20 ms, and honest initiations used the
budget that refilled in between. The flood is now evenly spaced.

Rejected: counting by claimed identity, because replaying a certificate would lock out its owner; a limit for each IP address, because a
carrier NAT hides thousands of honest devices; and client puzzles, because a controller is 30 times slower than the attacker's core.

## Address changes

Sending acknowledgments to a new address at once, within a byte credit, would save a round trip. But if the acknowledgment arrives and the
challenge is lost, the remote falls silent and the session keeps the old address. Withholding them makes the remote's own
retransmissions repeat the challenge, so no timer or extra state is needed.
