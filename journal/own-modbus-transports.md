# Own Modbus transports

## Problem

The library simonvetter/modbus exposes neither its socket nor its frames. So the bridge could not abandon a write (B1601), tell whose reply had arrived (B1602), wait beyond the reply of another unit,
continue transaction IDs, or see an unknown exception code. Eight function codes and two framings are less code than the workarounds for each. The serial port is still opened by goburrow/serial,
and the process tests still run against pymodbus, which is an independent implementation.

## Late replies on a serial line

| Option | Result |
|---|---|
| One idle timeout after a failure, as before | A reply that is 2.5 timeouts late shifts all later ones. Each failure also stops the other units. |
| A request with a unique reply as a barrier, such as function 8 | Not by itself, since some units stay silent. It [shortens the wait](#barriers) of the last option. |
| Forget a missing reply after a fixed time | A modem that pauses for longer defeats it. |
| Count the missing replies of each unit and function (chosen) | A silent unit keeps its count for any time. Once it answers, the rest are awaited for as long as the first was late plus one timeout, within 3 to 6 timeouts. Other units go on. |

The last assumes that a unit answers in sequence, and that two late replies are within that wait of each other. A reply to a killed bridge is awaited for one timeout, as before.

## Barriers

The counts alone paused a unit after each lost frame (B3205, B3206). Rejecting function 8 because many units lack it was a wrong guess: a barrier needs no unique reply, only a function that lacks none, so an exception serves too.

| Option | Result |
|---|---|
| The pause alone | A write behind eight silent registers took 6 to 8 s, and up to 16 s after a shared failure (simulated). A lost frame cost 4.1 s. |
| A barrier before each request that follows a timeout | Not tried: it doubles the timeouts of a dead unit. |
| A read of an address that the map lacks, or with another length | Not tried: reading can clear a register, and the exception to a longer read looks like that to the missing one. |
| A barrier after an ambiguous reply (chosen): a read of the row's written address, or else function 8 | That write takes under 5 s, and a lost frame costs under 1.2 s (simulated). Without any barrier, the ambiguous read goes first after the pause, and takes under 12 s. |

Other requests send no barrier during a pause. With a unit that is always late, each reply to one would prolong the pause.
