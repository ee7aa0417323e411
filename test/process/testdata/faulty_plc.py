"""A pymodbus server for unit 1 with scripted faults. Usage: faulty_plc.py PORT [TERMINAL_LINK]

With TERMINAL_LINK it speaks RTU on a pseudo-terminal at that path. It prints a line for each write request.
Each table has 1,024 elements, or $TABLE_SIZE. A write also sets the input or discrete input with the same address, unless that is "jammed".

A line of standard input is "set TABLE ADDRESS VALUE", or "FAULT ADDRESS" for the writes to that address:
  refuse     the next one gets an exception
  lose-reply the next one is carried out, and gets no reply
  lose-write the next one is neither carried out nor answered
  delay      the reply to the next one takes 1.5 s
  jam        the input keeps its value
  oscillate  the input alternates between the written value and 0
"delay-read ADDRESS" makes the reply to the next read of that input take 1.5 s. "recovered" is printed 20 reads later.
"stray VALUE" sends an unrequested reply with that input on the serial line, and prints "recovered" likewise.
"busy 1" answers every request with exception 6 and ignores writes, until "busy 0".
"noop" has no effect. Every line is answered with "done".
"""
import asyncio
import os
import socket
import sys
import threading
import time
import tty

from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.pdu import ExceptionResponse
from pymodbus.register_read_message import ReadInputRegistersResponse
from pymodbus.server.async_io import ModbusTcpServer
from pymodbus.transaction import ModbusRtuFramer, ModbusSocketFramer

READ_INPUT_REGISTERS = 4
FUNCTION_CODES = {"coil": 1, "discrete": 2, "holding": 3, "input": READ_INPUT_REGISTERS}


class FaultyUnit(ModbusSlaveContext):
    def __init__(self):
        super().__init__(zero_mode=True, **{name: ModbusSequentialDataBlock(0, [0] * int(os.environ.get("TABLE_SIZE", 1024))) for name in ("co", "di", "hr", "ir")})
        self.faults, self.reply_fault, self.read_count, self.reads_until_recovery = {}, None, 0, 0
        self.is_busy, self.controller = False, None

    def setValues(self, function_code, address, values):
        is_coil, fault = self.decode(function_code) == "c", self.faults.get(address)
        print("write", "coil" if is_coil else "holding", address, *map(int, values), flush=True)
        if self.is_busy:
            return
        if fault not in ("jam", "oscillate"):
            self.reply_fault = self.faults.pop(address, None)
        if fault == "refuse":
            raise OSError("scripted exception")
        if fault != "lose-write":
            super().setValues(function_code, address, values)
        if fault not in ("jam", "lose-write"):
            super().setValues(FUNCTION_CODES["discrete" if is_coil else "input"], address, values)

    def getValues(self, function_code, address, count=1):
        self.reads_until_recovery -= 1
        if self.reads_until_recovery == 0:
            print("recovered", flush=True)
        if function_code == READ_INPUT_REGISTERS and self.faults.get(address) == "delay-read":
            self.faults[address], self.reply_fault, self.reads_until_recovery = None, "delay", 20
        if function_code == READ_INPUT_REGISTERS and self.faults.get(address) == "oscillate":
            self.read_count += 1
            if self.read_count % 2:
                return [0] * count
        return super().getValues(function_code, address, count)

    def manipulate_response(self, response):
        if self.is_busy:
            refusal = ExceptionResponse(response.function_code, 6)
            refusal.transaction_id, refusal.unit_id = response.transaction_id, response.unit_id
            return refusal, False
        fault, self.reply_fault = self.reply_fault, None
        response.should_respond = fault not in ("lose-reply", "lose-write")
        if fault == "delay":
            time.sleep(1.5)
        return response, False

    def read_commands(self):
        for line in sys.stdin:
            verb, *arguments = line.split()
            if verb == "set":
                super().setValues(FUNCTION_CODES[arguments[0]], int(arguments[1]), [int(arguments[2])])
            elif verb == "busy":
                self.is_busy = arguments == ["1"]
            elif verb == "stray":
                os.write(self.controller, ModbusRtuFramer(None).buildPacket(ReadInputRegistersResponse([int(arguments[0])], unit=1)))
                self.reads_until_recovery = 20
            elif verb != "noop":
                self.faults[int(arguments[0])] = verb
            print("done", flush=True)


def copy_bytes(source, destination):
    while data := os.read(source, 256):
        os.write(destination, data)


async def run_server(port, terminal_link=None):
    unit = FaultyUnit()
    server = ModbusTcpServer(
        ModbusServerContext({1: unit}, single=False), ModbusRtuFramer if terminal_link else ModbusSocketFramer,
        address=("127.0.0.1", int(port)), allow_reuse_address=True, ignore_missing_slaves=True, response_manipulator=unit.manipulate_response)
    serving = asyncio.create_task(server.serve_forever())
    await server.serving
    if terminal_link:
        controller, terminal = os.openpty()
        tty.setraw(terminal)
        unit.controller = controller
        os.symlink(os.ttyname(terminal), terminal_link)
        relay = socket.create_connection(("127.0.0.1", int(port))).detach()
        for ends in (controller, relay), (relay, controller):
            threading.Thread(target=copy_bytes, args=ends, daemon=True).start()
    threading.Thread(target=unit.read_commands, daemon=True).start()
    print("ready", flush=True)
    await serving


asyncio.run(run_server(*sys.argv[1:]))
