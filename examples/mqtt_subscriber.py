#!/usr/bin/env python3
r"""Apply the orders of an MQTT bridge to an SQLite database, and report each result to the station.

Usage: mosquitto_sub -c -i intakes -q 1 -t 'quorumcast/orders/intake/#' -F '%t\t%P\t%x' |
           mqtt_subscriber.py DATA_DIRECTORY BRIDGE_NAME DATABASE

It works with MQTT 3.1.1. For a bridge with --raw, add "-V 5" to mosquitto_sub.
"""

import base64
import contextlib
import http.client
import json
import os
import socket
import sqlite3
import sys
import time
import urllib.parse


class RefusalError(Exception):
    """A message is no order of this station."""


def call_api(data_directory, method, path, request=None):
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
            raise RefusalError(f"{method} {path}: {body.decode().strip()}")
        print(f"waiting for the daemon: {body.decode()}", file=sys.stderr)
        time.sleep(1)


def parse_message(line):
    """Return the topic, rank, fence and payload, or None for a deletion."""
    topic, properties, hexadecimal = line.rstrip("\n").split("\t")
    fields, payload = dict(pair.partition(":")[::2] for pair in properties.split()), bytes.fromhex(hexadecimal)
    if not fields and not payload:
        return None
    with contextlib.suppress(ValueError, KeyError, TypeError):
        order = json.loads(payload)
        return topic, str(order["rank"]), int(order["fence"]), base64.b64decode(order["payload"] or "")
    with contextlib.suppress(ValueError, KeyError):
        return topic, fields["rank"], int(fields["fence"]), payload
    raise RefusalError(f"the message on {topic!r} has no rank; remove the bridge's --raw, or subscribe with MQTT 5")


def apply_order(database, topic, rank, fence, payload):
    """Commit the effect together with the rank. Raise ValueError if the payload is not a percentage."""
    percent = int(payload)
    if not 0 <= percent <= 100:
        raise ValueError(f"opening is {percent}%, expected 0 to 100")
    with database:
        database.execute("INSERT OR REPLACE INTO opening VALUES (?, ?, ?, ?)", (topic, rank, fence, percent))
    print(f"set {topic!r} to {percent}%", flush=True)


def handle_message(data_directory, bridge_name, database, topic, rank, fence, payload):
    """Return the acknowledgement of the message, or None if it needs none."""
    order_id = bytes.fromhex(rank.rpartition("-")[2]).hex()
    last_rank, last_fence = database.execute("SELECT rank, fence FROM opening WHERE topic = ?", (topic,)).fetchone() or ("", 0)
    if rank <= last_rank and fence <= last_fence:
        # The first acknowledgement may have been lost.
        return {"id": order_id, "result": "applied"} if rank == last_rank else None
    # The message may have waited at the broker for any time, or be from another station's bridge.
    order = call_api(data_directory, "GET", f"/v1/orders/{order_id}")
    if order["rank"] != rank:
        raise RefusalError(f"order {order_id} has rank {order['rank']}, not {rank!r}")
    query = urllib.parse.urlencode({"subject": order["subject"]})
    statuses = call_api(data_directory, "GET", f"/v1/consumers/{bridge_name}/subjects?{query}")["subjects"]
    if not order["targeted"] or not statuses or statuses[0]["fence"] != fence:
        raise RefusalError(f"the message of order {order_id} is from before a fence, or from another station")
    # The flag superseded ignores the bridge's --group, whereas the subject's status does not.
    if order["expired"] or order["superseded"] and statuses[0].get("id") != order_id:
        return {"id": order_id, "result": "failed", "reason": "superseded or expired when it reached the subscriber"}
    if order["expiry_unknown"]:
        return {"id": order_id, "result": "failed", "reason": "the expiry is unknown", "retry": True, "undelivered": True}
    try:
        apply_order(database, topic, rank, fence, payload)
    except (ValueError, sqlite3.OperationalError) as error:
        # A locked database or a full disk may recover, and the transaction has had no effect.
        can_recover = isinstance(error, sqlite3.OperationalError)
        return {"id": order_id, "result": "failed", "reason": str(error), "retry": can_recover, "undelivered": can_recover}
    return {"id": order_id, "result": "applied"}


def run_subscriber(data_directory, bridge_name, database_path):
    database = sqlite3.connect(database_path)
    database.execute("CREATE TABLE IF NOT EXISTS opening (topic TEXT PRIMARY KEY, rank TEXT, fence INTEGER, percent INTEGER)")
    for line in sys.stdin:
        try:
            if (message := parse_message(line)) and (acknowledgement := handle_message(data_directory, bridge_name, database, *message)):
                call_api(data_directory, "POST", f"/v1/consumers/{bridge_name}/ack", acknowledgement)
        except (RefusalError, ValueError) as error:
            print(f"refused a message: {error}", file=sys.stderr)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    run_subscriber(*sys.argv[1:])
