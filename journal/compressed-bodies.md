# Compressed payloads

A payload of 64 KiB needs 69 s on a UHF link of 9.6 kbit/s, and the deadline is 30 s. Real payloads are tables and text.
The rule was to keep compression only if it halves their time there.

## Sizes

The samples are **synthetic**; no plant's data was at hand. Every value is drawn independently, and no row is copied:

- setpoints: CSV rows of a tag (17 kinds, 999 numbers), a log-normal value, two limits and a unit;
- schedule: CSV rows of two times, a pump, a mode and a speed;
- JSON: points without white space, with 3 fixed and 6 optional keys;
- devices: CSV rows of a tag, an address, a random serial number, line settings and coordinates;
- notice: random runs of 3 to 9 words from 100 kB of English prose, with tags between them. Runs recur in the large samples, which flatters those.

Mean bytes of five samples, with `compress/flate` at level 9, and with `zstd -19` without a checksum:

| Bytes | Setpoints | Schedule | JSON | Devices | Notice |
|---|---|---|---|---|---|
| 200 | 155; 158 | 120; 122 | 144; 146 | 160; 162 | 150; 153 |
| 512 | 315; 330 | 207; 206 | 238; 243 | 320; 337 | 321; 334 |
| 1,024 | 548; 568 | 341; 332 | 352; 365 | 561; 574 | 580; 599 |
| 2,048 | 979; 1,001 | 588; 551 | 557; 562 | 1,018; 1,025 | 1,067; 1,089 |
| 4,096 | 1,810; 1,801 | 1,076; 961 | 936; 909 | 1,888; 1,861 | 1,874; 1,882 |
| 16,384 | 6,459; 6,252 | 3,923; 3,423 | 2,922; 2,707 | 6,874; 6,634 | 6,160; 5,994 |
| 65,536 | 24,347; 23,412 | 14,870; 12,960 | 10,366; 9,367 | 26,099; 25,237 | 19,777; 18,219 |

zstd saves 13% at best, and mostly loses up to 2 KiB. DEFLATE was already linked, and the ARMv7 program has under 1 MB of room, so zstd was not built.

## Times

**Simulated:** 16 wired peers and 30 UHF stations with the link of `basin-flood`, 20% loss, and five lone orders of one size, 4 minutes apart.
Peers never expand a payload to relay it, so a compressed order is simulated by its size. Seconds, as the range over seeds 1 to 3:

| Payload | Sent bytes | Median station | Last station |
|---|---|---|---|
| 200 | 200; 150 | 0.9-1.0; 0.9 | 6.3-8.4; 4.6-6.8 |
| 512 | 512; 315 | 1.4; 1.2 | 7.0-9.2; 4.5-7.1 |
| 1 KiB | 1,024; 548 | 2.0; 1.4 | 5.2-8.4; 6.6-6.7 |
| 2 KiB | 2,048; 979 | 3.8-3.9; 1.9-2.9 | 7.6-11.0; 7.1-10.3 |
| 4 KiB | 4,096 | 6.0-6.1 | 10.7-13.5 |
| as JSON; devices | 936; 1,888 | 1.9; 3.6-3.7 | 8.4-10.0; 10.1-12.3 |
| 16 KiB | 16,384 | 18.3-18.5 | 22.5-25.5 |
| as JSON; notice; devices | 2,922; 6,160; 6,874 | 4.7-4.9; 8.2-8.3; 9.0-9.1 | 9.6-10.2; 13.6-14.2; 14.6-15.7 |
| 64 KiB | 65,536 | 68.5-68.8 | 73.3-79.5 |
| as JSON; notice; devices | 10,366; 19,777; 26,099 | 12.4-12.5; 21.8-22.0; 28.4-28.7 | 16.9-18.2; 26.2-27.4; 34.4-36.0 |

It halves the median of every kind from 16 KiB, and the last station's time at 64 KiB, where orders miss the deadline. So it is kept.
At 16 KiB the last station gains a factor of 1.6 to 2.4. Up to 4 KiB its time is that of retransmissions, and the gain is mostly within the spread.
The least compressible tables of 64 KiB still miss 30 s.

## Design

- **A critical extension, not a third body type.** Both body types then carry compressed bytes unchanged, a small result becomes inline, and no protocol package expands anything.
- **The author compresses.** Compression for each link would cost every relay CPU time, and the pieces could not be checked against the signed root.
- **A payload that does not expand is valid for relays.** A relay passes on pieces before it has the body, so it cannot be blamed. The order supersedes by its header, and fails at each actuator with the reason.
  At first its file was to be undecodable. Then the order could have been neither archived nor cancelled, so the checks are in signing, display and publication.
- **Files expand on demand.** A cached result would let a small batch or bundle take a thousand times its size in memory.
- **The log has no free flag.** The one unused bit is set in old logs. A tombstone has no payload, so its bit marks a compressed order if there is one.
- **The rule for older peers had a gap.** It looked only at complete orders, since tombstones and system orders are inline. A header with a body spreads earlier, with pushed pieces.
- **A cancellation is compressed only if the cancelled order is.** Following the repeated order instead would leave an older station on the cancelled one.

## Older stations

**Real processes** on loopback: five new peers and two of 4abc533, which started on empty disks and so stayed in recovery. Nobody was banned, the older ones got every plain order, and `coverage` named both with `lacks_ranks`.

They still learned of the orders, presumably from checkpoints, and requested the envelopes again and again. Tombstones had the same defect. Now such a request is not served.
Kilobytes that one of them received in the next 90 s, in one run each without loss:

| Published | Served | Not served |
|---|---|---|
| 1 compressed order | 143 | 20 |
| 30 compressed orders | 2,492 | 33 |
| 30 tombstones | 1,515 | 33 |

Either way, with 20% loss, plain orders of 100 bytes and 40 kB reached it within 0.11 s meanwhile. Slow links were not tried.
