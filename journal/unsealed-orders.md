# Orders that miss a seal

## Problem

Three scripts on real processes lost confirmed orders: one published between `rotation create` and `publish`, one delivered in
another partition, and a whole history after a draft from a wiped disk. Only the holder's own status showed it, and one
generation could adopt 1,024 orders, which is three days.

## Publishing a rotation with its supplement

The first plan kept one record for each request: the rotation would wait 2 s for a supplement sent beside it. That makes a
refusal depend on timing, and a sequential HTTP client could never succeed. The rotation now carries its supplements in one call.
They are written before the chain, so no crash leaves the rotation alone on that disk.

The new keys must sign before the chain has their generation. Teaching `sign`, `merge`, `inspect` and `verify` about a pending
rotation was more code than writing the extended chain beside the draft.

## Room for a month

A list in records version 1 ends at 1,024 IDs, and that includes the list by which the next rotation carries adoptions over.
A seal has room for 524,288, and nothing in its encoding names a generation. So the overflow goes into the next seal, and peers
search every later seal. Holders rebuild those pages and fetch 0 bytes.

Amendments used to come from every neighbor at control priority. For 290 kB that would be one copy for each neighbor, ahead of
live orders. Large ones now come from one link at a time: exactly one copy, in 5 s on 4G and 119 s at 25 kbit/s, with one of
four sources silent (simulated, 20% loss). Small ones keep the old path, so that no link can delay a revocation.

## Reports

| Option | Verdict |
|---|---|
| Send to the witnesses, and let the operator ask them | Not built: holder and operator need not share a witness |
| Route toward operators by announced distance | Not built: the distance is unproven, so one device attracts and drops everything |
| Spread bare envelopes among relays | Not built: removed keys fill any bounded table, honest links relay the forgeries too, and nobody can be blamed |
| Spread envelopes that the holder signs, and share the table by reporter | Chosen: two more signature checks for each report, and a revocation removes a flood |

Simulated at 20% loss, five seeds: the control room had the report 17 to 20 s after the healing from a 4G holder, and 25 to 42 s
from a 9.6 kbit/s one. Three devices with 1,024 forgeries each cost a relay 1.1 MB and 8,600 signature checks, and then nothing;
50 genuine reports crossed the full tables in 26 s.

In a trial build, the 60 attackers of `leaked-old-keys` at scale 0.15 each sent 4 new forged reports a second on every link. Nothing was
missed or misdelivered, and small orders reached the last peer in 2.22 s (2.29 s without). A 4G peer received 3.4 MB instead of 0.7 MB (one seed).

The first version had one cursor for each link, so a new report waited behind a replay of up to 64 s on each hop. New reports now go first.
A test first expected the flood to settle in 10 minutes. It takes 16, because a leaf forwards 16 reports in 5 s.

More than 1,024 hostile reporters, as a stolen enrollment key can mint, still fill the table until that key is retired.

## Identity

Bans and link replacement went by serial number. `DeviceKey` looked like the fix, but a certificate does not bind it to the link
key, so a minted certificate can name a victim's `DeviceKey` too. Only the link key is proven by a handshake. Pings and descriptors
carry no key, so they are filtered by the banned link's address and serial number together.
