# Own Modbus transports

## Problem

The library simonvetter/modbus exposes neither its socket nor its frames. So the bridge could not abandon a write (B1601), tell whose reply had arrived (B1602), wait beyond the reply of another unit,
continue transaction IDs, or see an unknown exception code. Eight function codes and two framings are less code than the workarounds for each. The serial port is still opened by goburrow/serial,
and the process tests still run against pymodbus, which is an independent implementation.

## Late replies on a serial line

| Option | Result |
|---|---|
| One idle timeout after a failure, as before | A reply that is 2.5 timeouts late shifts all later ones. Each failure also stops the other units. |
| A request with a unique reply as a barrier, such as function 8 | Not tried: many units lack it or stay silent, and the map does not ask for it. |
| Forget a missing reply after a fixed time | A modem that pauses for longer defeats it. |
| Count the missing replies of each unit and function (chosen) | A silent unit keeps its count for any time. Once it answers, the rest are awaited for as long as the first was late plus one timeout, within 3 to 6 timeouts. Other units go on. |

The last assumes that a unit answers in sequence, and that two late replies are within that wait of each other. A reply to a killed bridge is awaited for one timeout, as before.
