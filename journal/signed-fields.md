# Nothing is signed unseen

Testers found no order that passed without M signatures, but three ways to change what those signatures mean: a rotation's lists, a certificate's fields, and the unsigned rest of an enrollment file.
The rule is now that `sign` shows a field or checks it against evidence. `TestSignShowsOrChecksEverySignedField` lists the fields by reflection, so a new one fails until it has a case.

## A rotation's lists

None of these options was timed; the choice followed from what each can detect.

| Option | Result |
|---|---|
| The publishing peer refuses additions | The author chooses that peer, and can change its program. |
| Show every entry | A seal has thousands of hashes, and one key hides among 500 revoked ones. |
| `sign` asks a peer | Administrators' keys are on machines without one. |
| Put the evidence into the rotation's file | Peers of earlier releases refuse attached bytes that are not signed. |
| **A file beside it, as for a supplement** | Chosen. It has the envelope of each sealed order, the outgoing generation's amendments, and the previous rotation's revoked keys. |

The first plan refused a revoked key without evidence too. That would block a legitimate rotation: a peer keeps a key whose revocation an earlier rotation omitted, and `publish` demands that the next one lists it.
No current signature exists for it. `sign` therefore names each such key, never truncated, as it does in a revocation.

Evidence shows additions, not omissions. Those are for the drafting peer, which must have all heads, and for `publish`.

## Enrollment files

A hash in the certificate would have changed its bytes with each change of a witness, and taken 34 of its 360 bytes. A detached signature of the issuer leaves it alone, and earlier releases ignore that member.
An unsigned file must be refused, since anyone can remove a signature. A reissue copies settings from the file that it replaces, so it verifies that file too.

M keys of an old generation can still forge a whole file, with a branch that names their own enrollment key. The network ID cannot exclude that; the printed chain head does.
