# Steps that claimed an effect without checking it

| Fault | Options | Choice |
|---|---|---|
| X102: gpg-agent acknowledges a removal, and keeps the key | List again; ask for a signature; delete through gpg's own protocol | The first two, since an agent can sign with a key that it does not list. The key file stays until both fail. The printed remedy was run against gpg-agent |
| A109: an order's ID is accepted as a device key | Check the curve point; warn; require a roster or a certificate | The last. About 1 in 16 hashes is a point of the right subgroup, and a warning had already been overlooked |
| Q8: an unquoted list loses its second target to a note | Guess by the note's word count, as before; require a roster | A note after a single target needs a roster. With one, any following cell that names a target is refused |
| T24: a copied key signs a second rotation | A file beside the key, which is copied with it while still empty; a record in the account | `key generate` starts the account's record. Without it, the owner must state that no copy has signed |
| Keys with GCM or ChaCha20 | Name the conversion command; decrypt them | Decrypt. `x/crypto` does not export `bcrypt_pbkdf`, and the module proxy refused `github.com/dchest/bcrypt_pbkdf`, so `keyfile` derives the key itself. Tests compare it with `ssh-keygen` for five ciphers |

T24 has a remainder that no program can see. After the owner's statement at a second account, the first account can still sign another rotation. A copy of the whole account has its record too.

Of 67 variants of a station sheet and 58 of an order sheet, none was silently misread. Reading the parser found one more case: a formula error such as `#N/A` became a group or a region. It is now refused.
