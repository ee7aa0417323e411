# Record format

## Problem

Signed bytes cannot change once devices are in the field, and every byte of an envelope is sent to 60,000 peers.
The formats also have to be signable with stock OpenSSH, and let a slow peer check an old order against a seal of 9,000 IDs.

## Encoding

I wrote a small varint encoding with one strict decoder for each record. Builders encode and then decode, so limits are checked in one place.
CBOR and `cryptobyte` were not built: the first needs canonicalization rules on top, and the second has no varints. The fuzz tests check canonicality directly, by re-encoding whatever decodes.

The network ID is signed but not sent, and a signature names its signer with 5 bits of its tag byte. An envelope with three signatures and a 9-byte subject adds 231 bytes to its payload, of which 195 are signatures.
Real timings on a shared AMD EPYC machine: 1.1 µs to decode an envelope and compute its ID, and 168 µs with three signature checks.

The `sshsig` library signs and parses, but its `Verify` does not let the simulator count or memoize the Ed25519 check. So the package builds the SSHSIG signed data itself, and a test checks both directions against `ssh-keygen`, including a software security key.

## Body commitment

The root covers Reed-Solomon shards, which freezes the code in the signed format. To keep that independent of the library, a test recomputes parity bytes from the documented Cauchy matrix.
Merkle nodes have 16 bytes, which halves a proof to 128 bytes for a 1,024-byte shard. A collision in the tree could only waste a transfer, since the full SHA-256 decides delivery.

I first created a coder for each call, on the guess that a Cauchy matrix is cheap. The matrix is, but the library's work space is not. For 64 KiB (real):

| | new coder each time | cached coder |
|---|---|---|
| encode 256 pieces | 1,134 kB allocated, 0.56 ms | 311 kB, 0.47 ms |
| decode from parity only | 1,014 kB, 1.17 ms | 191 kB, 1.08 ms |

## Seal pages

One Merkle root over the seal would be smallest, but a peer that lacks a single order could then rebuild nothing. So the rotation lists page hashes.

The first version had equal pages of 128 IDs: 71 descriptors and a rotation of about 4.3 kB for 9,000 orders. It passed both rotation scenarios, which have only fast links.
Two rotations added to the `basin-flood` burst showed the mistake: 4.3 kB fills the whole queue of a 9.6 kbit/s link, and nearly every slow peer also needed the last 4 kB page, because it was still missing a recent order.

Pages now double from 8 IDs at the newest end up to 1,024. The rotation has 1,522 bytes, and the slow peers that I traced fetched 520 bytes of pages. The price is a 32 kB page for a peer that lacks one old order.
The page sizes are the signer's choice, so this needed no format change. The effect on deadlines is in [chain-synchronization.md](chain-synchronization.md).

Descriptors first had only a lower bound. With the last position as well, a fresh order from removed keys is refused without any page, and a peer can tell which pages have left the retention window.

IDs in a seal are not truncated. With 16 bytes, one administrator could draft two orders with colliding IDs at a cost of 2⁶⁴, get one sealed, and use the other after old keys leak.

## Retired enrollment keys

A Merkle proof in each certificate would not fit a 576-byte handshake, and every device would have to obtain its own proof. The retirement uses the same paged set as the seal instead, and the verifier fetches the page.
For 60,000 certificates that is a 12.7 kB rotation and 1.9 MB on each relay; a leaf fetches 7.5 kB for each page that it meets.

## Chain

A chain is immutable, because thousands of simulated peers extend one shared chain from many goroutines. A slice with a shared map would need locks or a copy for each extension.
Generations form a list with skew-binary jump pointers, and used keys a path-copying tree. Decoding and verifying 1,000 generations takes 0.41 s (real), mostly for 6,000 signature checks.
