#!/usr/bin/env python3
r"""Apply the orders of an MQTT bridge to an SQLite database, and report each result to the station.

Usage: mosquitto_sub -c -i intakes -q 1 -t 'quorumcast/orders/intake/#' -F '%t\t%P\t%x' |
           mqtt_subscriber.py DATA_DIRECTORY BRIDGE_NAME DATABASE

It works with MQTT 3.1.1. For a bridge with --raw, add "-V 5" to mosquitto_sub.
Messages that it has not handled yet are kept in DATABASE.inbox.
"""

from __future__ import annotations

import base64
import collections
import contextlib
import http.client
import json
import os
import queue
import socket
import sqlite3
import sys
import threading
import time
from typing import Any, NamedTuple

RETRY_INTERVAL_S = 0.5
# An older answer of the daemon may have waited for a paused process, or for a suspended machine.
MAX_ANSWER_AGE_S = 1.0


class RefusalError(Exception):
    """A message is no order of this station."""


class DeferralError(Exception):
    """A message cannot be handled now, and must be kept."""


class Message(NamedTuple):
    topic: str
    rank: str
    fence: int
    payload: bytes


class InboxLine(NamedTuple):
    row_id: int | None
    text: str


def call_api(data_directory: str, method: str, path: str, request: dict[str, Any] | None = None) -> Any:
    """Return the decoded response, or None if it is empty."""
    try:
        with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.connect(os.path.join(data_directory, "api.sock"))
            connection.request(method, path, request and json.dumps(request))
            response = connection.getresponse()
            status, body = response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        raise DeferralError(f"waiting for the daemon: {error}") from error
    if status < 300:
        return json.loads(body) if body else None
    # The check gets status 404 from a daemon that is too old, and from an empty one until the bridge has opened its consumer.
    if status == 503 or status == 404 and method == "GET":
        raise DeferralError(f"waiting for the daemon: {body.decode().strip()}")
    raise RefusalError(f"{method} {path}: {body.decode().strip()}")


def parse_message(line: str) -> Message | None:
    """Return None for a deletion."""
    topic, properties, hexadecimal = line.rstrip("\n").split("\t")
    fields, payload = dict(pair.partition(":")[::2] for pair in properties.split()), bytes.fromhex(hexadecimal)
    if not fields and not payload:
        return None
    with contextlib.suppress(ValueError, KeyError, TypeError):
        order = json.loads(payload)
        return Message(topic, str(order["rank"]), int(order["fence"]), base64.b64decode(order["payload"] or ""))
    with contextlib.suppress(ValueError, KeyError):
        return Message(topic, fields["rank"], int(fields["fence"]), payload)
    raise RefusalError(f"the message on {topic!r} has no rank; remove the bridge's --raw, or subscribe with MQTT 5")


def parse_percent(payload: bytes) -> int:
    """Raise ValueError if the payload is not a percentage."""
    percent = int(payload)
    if not 0 <= percent <= 100:
        raise ValueError(f"opening is {percent}%, expected 0 to 100")
    return percent


class Inbox:
    """Keeps the unhandled lines across a restart, since mosquitto_sub has acknowledged them to the broker.

    It has its own file, because a line also waits while the equipment's database is locked.
    """

    def __init__(self, path: str, bridge_name: str) -> None:
        self.database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        self.bridge_name, self.lock = bridge_name, threading.Lock()
        self.database.execute("CREATE TABLE IF NOT EXISTS inbox (id INTEGER PRIMARY KEY, bridge_name TEXT, line TEXT)")

    def list_lines(self) -> list[InboxLine]:
        with self.lock:
            rows = self.database.execute("SELECT id, line FROM inbox WHERE bridge_name = ? ORDER BY id", (self.bridge_name,))
            return [InboxLine(*row) for row in rows]

    def add_line(self, text: str) -> InboxLine:
        try:
            with self.lock:
                return InboxLine(self.database.execute("INSERT INTO inbox VALUES (NULL, ?, ?)", (self.bridge_name, text)).lastrowid, text)
        except (sqlite3.OperationalError, UnicodeError) as error:
            print(f"a message is kept only in memory: {error}", file=sys.stderr)
            return InboxLine(None, text)

    def remove_line(self, row_id: int | None) -> None:
        # A line that stays is handled again after a restart, like a repetition by the broker.
        with self.lock, contextlib.suppress(sqlite3.OperationalError):
            self.database.execute("DELETE FROM inbox WHERE id = ?", (row_id,))


class Subscriber:
    def __init__(self, data_directory: str, bridge_name: str, database_path: str) -> None:
        self.data_directory, self.consumer_path = data_directory, f"/v1/consumers/{bridge_name}"
        self.database = sqlite3.connect(database_path, isolation_level=None)
        self.inbox = Inbox(f"{database_path}.inbox", bridge_name)
        # The messages of each topic are handled in sequence, and one that waits delays no other topic. Each has its row in the inbox.
        self.backlogs: dict[str, collections.deque[tuple[Message, int | None]]] = collections.defaultdict(collections.deque)
        self.last_deferral = ""

    def check_handout(self, order_id: str, message: Message) -> str | None:
        """Return None if the order may be applied now, or else why it must never be."""
        asked_at = time.time()
        check = call_api(self.data_directory, "GET", f"{self.consumer_path}/handout?id={order_id}")
        if check["state"] == "unknown" or (check["rank"], check["fence"]) != (message.rank, message.fence):
            raise RefusalError(f"the message of order {order_id} is from before a fence, or from another station")
        if check["state"] == "invalid":
            return str(check["reason"])
        if check["state"] != "valid":
            raise DeferralError(f"an order is held: {check.get('reason')}")
        if time.time() - asked_at > min(MAX_ANSWER_AGE_S, check.get("expires_in_s", MAX_ANSWER_AGE_S)):
            raise DeferralError("the daemon's answer was late")
        return None

    def apply_message(self, message: Message) -> dict[str, Any] | None:
        """Commit the effect together with the rank. Return the acknowledgement, or None if the message needs none."""
        order_id = bytes.fromhex(message.rank.rpartition("-")[2]).hex()
        with self.database:
            self.database.execute("BEGIN EXCLUSIVE")  # This is the last wait, so it precedes the check.
            self.database.execute("CREATE TABLE IF NOT EXISTS opening (topic TEXT PRIMARY KEY, rank TEXT, fence INTEGER, percent INTEGER)")
            last_order = self.database.execute("SELECT rank, fence FROM opening WHERE topic = ?", (message.topic,)).fetchone()
            last_rank, last_fence = last_order or ("", 0)
            if message.rank <= last_rank and message.fence == last_fence:
                # The first acknowledgement may have been lost.
                return {"id": order_id, "result": "applied"} if message.rank == last_rank else None
            if reason := self.check_handout(order_id, message):
                return {"id": order_id, "result": "failed", "reason": f"{reason} when it reached the subscriber", "undelivered": True}
            try:
                percent = parse_percent(message.payload)
            except ValueError as error:
                return {"id": order_id, "result": "failed", "reason": str(error), "undelivered": True}
            self.database.execute("INSERT OR REPLACE INTO opening VALUES (?, ?, ?, ?)", (message.topic, message.rank, message.fence, percent))
        print(f"set {message.topic!r} to {percent}%", flush=True)
        return {"id": order_id, "result": "applied"}

    def handle_backlog(self, topic: str) -> None:
        """Stop at the first message that must wait. A locked database or a full disk may recover."""
        backlog = self.backlogs[topic]
        while backlog:
            message, row_id = backlog[0]
            try:
                if acknowledgement := self.apply_message(message):
                    call_api(self.data_directory, "POST", f"{self.consumer_path}/ack", acknowledgement)
            except (DeferralError, sqlite3.OperationalError) as error:
                if self.last_deferral != str(error):
                    self.last_deferral = str(error)
                    print(f"keeping a message: {error}", file=sys.stderr)
                return
            except (RefusalError, ValueError) as error:
                print(f"refused a message: {error}", file=sys.stderr)
            self.inbox.remove_line(row_id)
            backlog.popleft()
        del self.backlogs[topic]

    def handle_line(self, line: InboxLine) -> None:
        try:
            message = parse_message(line.text)
        except (RefusalError, ValueError) as error:
            print(f"refused a message: {error}", file=sys.stderr)
            message = None
        if not message:
            self.inbox.remove_line(line.row_id)
            return
        self.backlogs[message.topic].append((message, line.row_id))
        if len(self.backlogs) == 1 and len(self.backlogs[message.topic]) == 1:
            self.handle_backlog(message.topic)


def read_lines(inbox: Inbox, lines: queue.SimpleQueue[InboxLine | None]) -> None:
    """Store and pass on the standard input, and then pass on None."""
    try:
        for text in sys.stdin:
            lines.put(inbox.add_line(text))
    finally:
        lines.put(None)


def run_subscriber(data_directory: str, bridge_name: str, database_path: str) -> None:
    subscriber, has_input, retry_at = Subscriber(data_directory, bridge_name, database_path), True, 0.0
    lines: queue.SimpleQueue[InboxLine | None] = queue.SimpleQueue()
    for stored_line in subscriber.inbox.list_lines():
        lines.put(stored_line)
    threading.Thread(target=read_lines, args=(subscriber.inbox, lines), daemon=True).start()
    while has_input or subscriber.backlogs:
        with contextlib.suppress(queue.Empty):
            if (line := lines.get(timeout=RETRY_INTERVAL_S if subscriber.backlogs else None)) is None:
                has_input = False
            else:
                subscriber.handle_line(line)
        if time.monotonic() >= retry_at:
            for topic in list(subscriber.backlogs):
                subscriber.handle_backlog(topic)
            retry_at = time.monotonic() + RETRY_INTERVAL_S


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    run_subscriber(*sys.argv[1:])
