#!/usr/bin/env python3
"""Apply orders to an SQLite database exactly once, with the standard library only.

Usage: consumer.py DATA_DIRECTORY DATABASE

The effect of an order, its ID and its rank are committed in one transaction, so an
attempt that is repeated after a crash is recognized and has no second effect.
"""

from __future__ import annotations

import base64
import contextlib
import http.client
import json
import os
import socket
import sqlite3
import sys
import time
from typing import Any

CONSUMER_PATH = "/v1/consumers/python-example"
# An older answer of the daemon may have waited for a paused process, or for a suspended machine.
MAX_ANSWER_AGE_S = 1.0


class ConsumerLostError(Exception):
    """The daemon has returned with an empty or older store."""


def call_api(data_directory: str, method: str, path: str, request: dict[str, Any] | None = None) -> Any:
    """Return the decoded response, or None if it is empty. Wait while the daemon is down."""
    while True:
        try:
            with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
                connection.sock = socket.socket(socket.AF_UNIX)
                connection.sock.connect(os.path.join(data_directory, "api.sock"))
                connection.request(method, path, request and json.dumps(request))
                response = connection.getresponse()
                status, body = response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            status, body = 503, str(error).encode()
        if status < 300:
            return json.loads(body) if body else None
        if status != 503:
            if json.loads(body).get("reopen"):
                raise ConsumerLostError
            sys.exit(f"{method} {path}: {body.decode()}")
        print(f"waiting for the daemon: {body.decode()}", file=sys.stderr)
        time.sleep(1)


def is_due(database: sqlite3.Connection, order: dict[str, Any]) -> bool:
    """A command runs once. A setpoint below the last order of its subject is due only with another fence, as after a change of groups."""
    if order["one_shot"]:
        return database.execute("SELECT 1 FROM applied WHERE order_id = ?", (order["id"],)).fetchone() is None
    rank, fence = database.execute("SELECT rank, fence FROM last_order WHERE subject = ?", (order["subject"],)).fetchone() or ("", 0)
    return bool(order["rank"] > rank or order["rank"] < rank and order["fence"] != fence)


def is_handout_valid(data_directory: str, epoch: int, order: dict[str, Any]) -> bool:
    """Ask the daemon whether the order may still be applied. Nothing may wait between this and the effect."""
    while True:
        asked_at = time.time()
        check = call_api(data_directory, "GET", f"{CONSUMER_PATH}/handout?epoch={epoch}&id={order['id']}&handout={order['handout']}")
        if check["state"] != "valid" or time.time() - asked_at <= min(MAX_ANSWER_AGE_S, check.get("expires_in_s", MAX_ANSWER_AGE_S)):
            return bool(check["state"] == "valid")


def apply_order(data_directory: str, epoch: int, database: sqlite3.Connection, order: dict[str, Any]) -> str:
    """Return the result. Raise ValueError if the payload is not a percentage."""
    percent = int(base64.b64decode(order["payload"]))
    if not 0 <= percent <= 100:
        raise ValueError(f"opening is {percent}%, expected 0 to 100")
    with database:
        database.execute("BEGIN EXCLUSIVE")  # This is the last wait, so it precedes the check.
        if not is_due(database, order):
            return "applied"
        if not is_handout_valid(data_directory, epoch, order):
            return "unstarted"
        if order["one_shot"]:
            database.execute("INSERT INTO applied VALUES (?)", (order["id"],))
        database.execute("INSERT OR REPLACE INTO last_order VALUES (?, ?, ?)", (order["subject"], order["rank"], order["fence"]))
        database.execute("INSERT OR REPLACE INTO opening VALUES (?, ?)", (order["subject"], percent))
    print(f"set {order['subject']!r} to {percent}%", flush=True)
    return "applied"


def run_attempt(data_directory: str, epoch: int, database: sqlite3.Connection, order: dict[str, Any]) -> dict[str, Any]:
    """Return the fields of the result. A locked database or a full disk may recover."""
    while True:
        try:
            return {"result": apply_order(data_directory, epoch, database, order)}
        except ValueError as error:
            return {"result": "failed", "reason": str(error), "undelivered": True}
        except sqlite3.OperationalError as error:
            database.rollback()
            if not order["one_shot"] or order["attempt"] == 1:
                return {"result": "failed", "reason": str(error), "undelivered": True, "retry": True}
            # One failure tells the operator. A command that kept failing would yield to a higher one, and be lost.
            print(f"waiting for the database: {error}", file=sys.stderr)
            time.sleep(1)


def run_consumer(data_directory: str, database_path: str) -> None:
    database = sqlite3.connect(database_path)
    database.execute("CREATE TABLE IF NOT EXISTS applied (order_id TEXT PRIMARY KEY)")
    database.execute("CREATE TABLE IF NOT EXISTS last_order (subject TEXT PRIMARY KEY, rank TEXT, fence INTEGER)")
    database.execute("CREATE TABLE IF NOT EXISTS opening (subject TEXT PRIMARY KEY, percent INTEGER)")
    while True:
        with contextlib.suppress(ConsumerLostError):
            consume_orders(data_directory, database)


def consume_orders(data_directory: str, database: sqlite3.Connection) -> None:
    # By default, a command is handed out only once. The table of applied IDs makes it safe to repeat one.
    epoch = call_api(data_directory, "PUT", CONSUMER_PATH, {"subjects": ["intake/*"], "one_shot_retry": "always"})["epoch"]
    # A daemon that is too old for the check ends this program here, before it has taken an order.
    call_api(data_directory, "GET", f"{CONSUMER_PATH}/handout?epoch={epoch}&id={'0' * 64}")
    while True:
        order = call_api(data_directory, "POST", f"{CONSUMER_PATH}/next?epoch={epoch}")
        if order is None:
            continue
        acknowledgement = {"id": order["id"], "attempt": order["attempt"], "handout": order["handout"]}
        acknowledgement.update(run_attempt(data_directory, epoch, database, order))
        call_api(data_directory, "POST", f"{CONSUMER_PATH}/ack?epoch={epoch}", acknowledgement)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    run_consumer(sys.argv[1], sys.argv[2])
