"""Two ways in which a LATIN1 session's text changes silently. With CONTROL=1 PostgreSQL answers instead."""

import os
import struct

from harness import Cluster, Postgres, must, verdict

with Postgres() if os.environ.get("CONTROL") else Cluster(1) as server:
    listener, client, problems = server.connect(), server.connect(), []
    must(listener, "SET client_encoding = 'LATIN1'", "LISTEN cities")
    must(client, "CREATE TABLE names (name text)", "NOTIFY cities, 'Łask'")
    kind, body = listener.receive()
    if kind == b"A":
        problems.append(f"a listener heard {body[4:].split(bytes(1))[1]} for 'Łask'")

    client.send(b"P", b"insert\0INSERT INTO names VALUES ($1)\0\0\0"), client.send(b"S"), client.collect()
    (
        client.send(b"P", b"\0SELECT set_config('client_encoding', 'LATIN1', false)\0\0\0"),
        client.send(b"B", bytes(8)),
        client.send(b"E", bytes(5)),
    )
    value = "Ã©".encode("latin1")
    (
        client.send(b"B", b"\0insert\0" + struct.pack("!hhi", 0, 1, len(value)) + value + bytes(2)),
        client.send(b"E", bytes(5)),
        client.send(b"S"),
    )
    client.collect()
    if (stored := must(server.connect(), "TABLE names")) != [("Ã©",)]:
        problems.append(f"a pipeline stored {stored} for 'Ã©'")
    verdict("; ".join(problems))
