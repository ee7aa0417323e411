#!/usr/bin/env python3
"""Follows the upgrade procedure of docs/procedures.md on 21 peers on loopback, under load and 20% packet loss.

Each order is published at one peer, so the old and the new peers must form one network. The exit status is 0 only if
no order is lost, repeated or skipped without a report, no subject goes back, and the old program refuses an upgraded directory.
"""

import argparse
import collections
import concurrent.futures
import dataclasses
import json
import math
import os
import pathlib
import shutil
import socket
import subprocess
import sys
import threading
import time

WITNESS_COUNT, STATION_COUNT = 5, 14
ORDER_INTERVAL_S = 0.3
STEP_INTERVAL_S = 3
TIMEOUT_S = 120
# The fence of an upgrade covers the commands that are on their way, and those issued within the uncertainty of its date.
FENCE_MARGIN_S = 10


def run_command(*arguments, input_text=None):
    """Returns the standard output of a command that must succeed."""
    result = subprocess.run(arguments, input=input_text, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(arguments)}: exit status {result.returncode}: {result.stderr}")
    return result.stdout


def wait_until(description, is_satisfied):
    deadline = time.monotonic() + TIMEOUT_S
    while not is_satisfied():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {TIMEOUT_S} s waiting for {description}")
        time.sleep(0.1)


def list_free_addresses(count):
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(count)]
    for udp_socket in sockets:
        udp_socket.bind(("127.0.0.1", 0))
    return [f"127.0.0.1:{udp_socket.getsockname()[1]}" for udp_socket in sockets]


@dataclasses.dataclass
class Order:
    id: str
    subject: str
    is_one_shot: bool
    published_at: float


class Peer:
    """A data directory, with its daemon and consumer processes."""

    def __init__(self, name, address, program):
        self.name, self.address, self.program = name, address, program
        self.processes = {}
        # The commands that are published in this period may be fenced.
        self.fence_start = self.fence_end = math.inf
        # A handout that a kill or a lost disk has left without a result is repeated, if it is a setpoint.
        self.may_repeat_setpoints = False

    def start_process(self, role, *arguments):
        self.stop_process(role)
        with open(f"{self.name}.{role}.log", "ab") as log:
            self.processes[role] = subprocess.Popen([self.program, *arguments], stdout=log, stderr=log)

    def stop_process(self, role):
        if process := self.processes.pop(role, None):
            process.terminate()
            process.wait(TIMEOUT_S)

    def stop_processes(self):
        self.fence_start = min(self.fence_start, time.monotonic() - FENCE_MARGIN_S)
        self.stop_process("consumer")
        self.stop_process("daemon")

    def start_daemon(self, loss_percent=20):
        self.start_process("daemon", "run", "--data", self.name, "--listen", self.address, f"--simulated-loss={loss_percent}")
        wait_until(f"the start of {self.name}", self.get_status)

    def start_consumer(self):
        self.start_process("consumer", "consumer", "exec", "--data", self.name, "--name", "actuator", "--",
                           "sh", "-c", f'echo "$QUORUMCAST_ORDER_ID $QUORUMCAST_ATTEMPT" >> {self.name}.applied')

    def get_status(self):
        """Returns an empty dictionary if the daemon does not answer."""
        result = subprocess.run([self.program, "status", "--data", self.name, "--json"], capture_output=True, check=False)
        return json.loads(result.stdout or "{}")

    def list_logged_ids(self):
        return [json.loads(line)["id"] for line in run_command(self.program, "log", "--data", self.name, "--json").splitlines()]

    def get_consumer_status(self):
        output = subprocess.run([self.program, "consumer", "list", "--data", self.name, "--json"], capture_output=True, check=False)
        statuses = json.loads(output.stdout)
        return statuses[0] if isinstance(statuses, list) else statuses

    def list_attempts(self):
        """Returns the order ID and the attempt number, as text, of each run of the handler."""
        return [line.split() for line in pathlib.Path(f"{self.name}.applied").read_text().splitlines()]


class Fleet:
    def __init__(self, old_program, new_program):
        self.old_program, self.new_program = old_program, new_program
        names = [f"{role}-{index}" for role, count in [("witness", WITNESS_COUNT), ("control-room", 2), ("station", STATION_COUNT)]
                 for index in range(count)]
        self.peers = [Peer(name, address, old_program) for name, address in zip(names, list_free_addresses(len(names)))]
        self.witnesses, self.control_rooms, self.stations = (
            self.peers[:WITNESS_COUNT], self.peers[WITNESS_COUNT:-STATION_COUNT], self.peers[-STATION_COUNT:])
        self.generation, self.orders = 1, []
        # publish_lock pauses the load, for a rotation or the restart of a control room.
        self.publish_lock = threading.Lock()
        self.is_load_stopped = threading.Event()

    def generate_admin_flags(self, generation):
        for name in "abc":
            run_command(self.old_program, "key", "generate", "--no-passphrase", "--out", f"{name}{generation}")
        return [f"--admin={name}={name}{generation}.pub" for name in "abc"]

    def sign_record(self, program, path, generation, *flags):
        for name in "ab":
            run_command(program, "sign", f"--chain=chain{self.generation}", f"--key={name}{generation}", "--yes", *flags, path)

    def start_peers(self):
        run_command(self.old_program, "key", "generate", "--no-passphrase", "--out=enroll")
        run_command(self.old_program, "genesis", "create", "--name=Drill", "--threshold=2", "--enrollment-key=enroll.pub",
                    "--out=chain1", *self.generate_admin_flags(1))
        for serial, peer in enumerate(self.peers, 1):
            run_command(self.old_program, "device", "enroll", "--chain=chain1", "--enrollment-key=enroll", f"--name={peer.name}",
                        f"--serial={serial}", f"--data={peer.name}", *["--operator"] * (peer in self.control_rooms),
                        *(f"--bootstrap={witness.address}" for witness in self.witnesses))
            peer.start_daemon()
        self.wait_for_synchronization()
        for station in self.stations:
            station.start_consumer()

    def wait_for_synchronization(self):
        def is_synchronized(peer):
            status = peer.get_status()
            return status.get("synchronized") and not status["recovering"] and status["order_count"] >= len(self.orders)

        for peer in self.peers:
            wait_until(f"{len(self.orders)} orders and no recovery at {peer.name}", lambda: is_synchronized(peer))

    def publish_orders(self):
        while not self.is_load_stopped.wait(ORDER_INTERVAL_S):
            with self.publish_lock:
                index = len(self.orders)
                path, is_one_shot, peer = f"order-{index}", index % 2 == 1, self.control_rooms[index // 2 % 2]
                subject = f"{'dose' if is_one_shot else 'gate'}/{index % 3}"
                run_command(peer.program, "order", "create", f"--chain=chain{self.generation}", f"--subject={subject}",
                            f"--one-shot={is_one_shot}", "--payload=-", f"--out={path}",
                            input_text=os.urandom(30_000 if index % 11 == 0 else 50).hex())
                self.sign_record(peer.program, path, self.generation)
                output = run_command(peer.program, "publish", "--data", peer.name, "--json", path)
                self.orders.append(Order(json.loads(output)["id"], subject, is_one_shot, time.monotonic()))

    def rotate_keys(self):
        peer, generation = self.control_rooms[0], self.generation + 1
        with self.publish_lock:
            wait_until("every order at the control room", lambda: peer.get_status()["order_count"] == len(self.orders))
            path = f"rotation{generation}"
            run_command(peer.program, "rotation", "create", f"--chain=chain{self.generation}", f"--data={peer.name}", f"--out={path}",
                        *self.generate_admin_flags(generation))
            self.sign_record(peer.program, path, generation)
            # The new program has no record of the keys that the old one has generated.
            self.sign_record(peer.program, path, self.generation, *["--no-other-rotation"] * (peer.program == self.new_program))
            run_command(peer.program, "publish", f"--data={peer.name}", path)
            run_command(peer.program, "chain", "export", f"--data={peer.name}", f"--out=chain{generation}")
            wait_until("the rotation at the second control room", lambda: self.control_rooms[1].get_status()["generation"] == generation)
            self.generation = generation

    def upgrade_peer(self, peer, restarts_consumer=False):
        report = subprocess.run([self.new_program, "doctor", "--data", peer.name, "--json"], capture_output=True, text=True, check=False)
        if '"heads"' not in report.stdout:
            raise RuntimeError(f"doctor has not examined the heads of {peer.name} before its upgrade: {report.stdout}{report.stderr}")
        peer.program, peer.fence_start = self.new_program, min(peer.fence_start, time.monotonic() - FENCE_MARGIN_S)
        peer.start_daemon()
        peer.fence_end = time.monotonic() + FENCE_MARGIN_S
        if restarts_consumer:
            peer.start_consumer()
        time.sleep(STEP_INTERVAL_S)

    def upgrade_during_recovery(self, station):
        """An old station cannot recover once its witnesses are upgraded."""
        station.stop_processes()
        station.may_repeat_setpoints = True
        shutil.rmtree(f"{station.name}/store")
        station.start_daemon()
        station.start_consumer()
        time.sleep(1)
        if not station.get_status()["recovering"]:
            raise RuntimeError(f"{station.name} has recovered before its upgrade, so the drill does not cover that case")
        self.upgrade_peer(station, restarts_consumer=True)

    def follow_procedure(self):
        offline, killed, wiped, others = self.stations[0], self.stations[1], self.stations[2:4], self.stations[4:]
        time.sleep(STEP_INTERVAL_S)
        offline.stop_processes()
        self.rotate_keys()
        for witness in self.witnesses:
            self.upgrade_peer(witness)
        with self.publish_lock:
            self.upgrade_peer(self.control_rooms[0])
        self.rotate_keys()
        others[-1].start_daemon()  # An old station restarts among upgraded witnesses.
        for station in wiped:
            self.upgrade_during_recovery(station)
        killed.processes["daemon"].kill()
        killed.may_repeat_setpoints = True
        for index, station in enumerate([killed, offline, *others]):
            self.upgrade_peer(station, restarts_consumer=index % 2 == 1)
        with self.publish_lock:
            self.upgrade_peer(self.control_rooms[1])
        time.sleep(FENCE_MARGIN_S)

    def classify_unapplied_orders(self, station):
        """Returns the reason of each command and newest setpoint that the handler of station has not run, or None if it has none."""
        newest_ids = {order.subject: order.id for order in self.orders}.values()
        applied_ids = {order_id for order_id, _ in station.list_attempts()}
        reports = station.get_consumer_status().get("unresolved", [])
        outcomes = {report["id"]: report["outcome"] for report in reports}
        fenced_subjects = {report["subject"] for report in reports if report["outcome"] == "fenced"}
        reasons = {}
        for order in self.orders:
            if order.id in applied_ids or not order.is_one_shot and order.id not in newest_ids:
                continue
            is_covered = order.is_one_shot and station.fence_start <= order.published_at <= station.fence_end
            if is_covered and (order.id in outcomes or order.subject in fenced_subjects):
                reasons[order.id] = outcomes.get(order.id, "fenced")
            else:
                reasons[order.id] = "overtaken" if outcomes.get(order.id) == "overtaken" and order.is_one_shot else None
        return reasons

    def list_failures(self):
        indexes = {order.id: index for index, order in enumerate(self.orders)}
        for peer in self.peers:
            if sorted(peer.list_logged_ids()) != sorted(indexes):
                yield f"{peer.name}: the log does not hold each of {len(indexes)} orders once"
        for station in self.stations:
            applied_ids, newest_indexes = set(), {}
            for order_id, attempt in station.list_attempts():
                index = indexes[order_id]
                order = self.orders[index]
                if order_id in applied_ids and (order.is_one_shot or attempt == "1" or not station.may_repeat_setpoints):
                    yield f"{station.name}: order {index} of {order.subject} ran again, as attempt {attempt}"
                # The old program runs a late command.
                elif index < newest_indexes.get(order.subject, 0) and (not order.is_one_shot or order.published_at > station.fence_end):
                    yield f"{station.name}: order {index} ran after its successor {newest_indexes[order.subject]}"
                applied_ids.add(order_id)
                newest_indexes[order.subject] = max(index, newest_indexes.get(order.subject, 0))
            for order_id, reason in self.classify_unapplied_orders(station).items():
                if reason is None:
                    yield f"{station.name}: order {indexes[order_id]} ({order_id}) never ran, and has no report"

    def check_downgrade(self, station):
        station.stop_processes()
        result = subprocess.run([self.old_program, "run", "--data", station.name, "--listen", station.address],
                                capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
        if result.returncode == 0 or "unsupported storage format" not in result.stderr:
            yield f"{station.name}: the old program ended with status {result.returncode} and {result.stderr!r}, expected a refusal"

    def run_drill(self):
        self.start_peers()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            load = executor.submit(self.publish_orders)
            try:
                self.follow_procedure()
            finally:
                self.is_load_stopped.set()
                load.result()
        self.wait_for_synchronization()
        failures = []
        try:
            wait_until("the consumers", lambda: all(all(self.classify_unapplied_orders(station).values()) for station in self.stations))
        except TimeoutError as error:
            failures.append(str(error))
        counts = collections.Counter(reason for station in self.stations for reason in self.classify_unapplied_orders(station).values())
        print(f"commands that did not run, at all {STATION_COUNT} stations: {dict(counts)}")
        return [*failures, *self.list_failures(), *self.check_downgrade(self.stations[-1])]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=os.path.abspath, help="the quorumcast program of the previous release")
    parser.add_argument("new_program", type=os.path.abspath)
    parser.add_argument("output_directory", help="a new directory for the peers' data and logs")
    arguments = parser.parse_args()
    os.makedirs(arguments.output_directory)
    os.chdir(arguments.output_directory)
    # "sign" keeps state in the user's configuration directory.
    os.environ["HOME"] = os.environ["XDG_CONFIG_HOME"] = os.path.abspath("account")
    fleet = Fleet(arguments.old_program, arguments.new_program)
    try:
        failures = fleet.run_drill()
    finally:
        for peer in fleet.peers:
            peer.stop_processes()
    if failures:
        sys.exit("\n".join([*failures, "FAILED"]))
    print(f"PASSED: {len(fleet.peers)} peers, {len(fleet.orders)} orders, {len(fleet.orders) // 2} of them commands")


if __name__ == "__main__":
    main()
