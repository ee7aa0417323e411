#!/usr/bin/python3
"""A PLC with one valve, for docs/modbus.md. It needs pymodbus 3.0, such as Debian's python3-pymodbus.

Usage: simulated_plc.py HOST:PORT

Holding register 0 is the valve's setpoint and input register 0 its position, both in tenths of a percent.
The signal USR1 opens the valve fully, as a technician would at the local panel.
"""
import asyncio
import signal
import sys

from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.server import StartAsyncTcpServer

FULLY_OPEN = 1000
STEP_SIZE = 50
STEP_INTERVAL_SECONDS = 0.1


async def move_valve(setpoint, position):
    while True:
        distance = setpoint.values[0] - position.values[0]
        position.values[0] += max(-STEP_SIZE, min(STEP_SIZE, distance))
        await asyncio.sleep(STEP_INTERVAL_SECONDS)


async def run_plc(address):
    setpoint, position = ModbusSequentialDataBlock(0, [0]), ModbusSequentialDataBlock(0, [0])
    context = ModbusServerContext(ModbusSlaveContext(hr=setpoint, ir=position, zero_mode=True))
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, setpoint.setValues, 0, [FULLY_OPEN])
    host, _, port = address.rpartition(":")
    await asyncio.gather(StartAsyncTcpServer(context, address=(host, int(port)), allow_reuse_address=True), move_valve(setpoint, position))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    asyncio.run(run_plc(sys.argv[1]))
