"""One clock of the original was once an hour fast. The promoted standby then gives out LSNs that a consumer has passed."""
import contextlib
import os
import struct
import time

from _archive import archive, do, http, sql
from _clock import restart_with_clock
from harness import PORT, Cluster, must, verdict


def read(cluster, lsn, last):
    """As a subscriber does, from the end of the last commit that it has. Gives the inserted ids, and the new end."""
    reader, ids = cluster.connect(replication="database", timeout=10), []
    reader.send(b"Q", f"START_REPLICATION SLOT s LOGICAL {lsn >> 32:X}/{lsn & 0xFFFFFFFF:X} (proto_version '1', publication_names 'p')\0".encode())
    end = time.time() + 10
    with contextlib.suppress(TimeoutError):
        while time.time() < end:
            kind, body = reader.receive()
            if kind == b"E":
                return None, body
            if kind == b"d" and body[:1] + body[25:26] == b"wI":
                ids.append(int(body[38:]))
            if kind == b"d" and body[:1] + body[25:26] == b"wC":
                (lsn,) = struct.unpack_from("!Q", body, 35)
                if last in ids:
                    break
    reader.close()
    return ids, lsn


SMALL = {"start": ["--partitions", 12], "flags": ["--cores", 1]}
with Cluster(3, **SMALL) as c, Cluster(3, port=PORT + 5, **SMALL) as far:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    place = archive(c)
    position = lambda: int(must(c.connect(), "SELECT pg_current_wal_lsn()")[0][0].split("/")[0], 16)
    for node in range(0 if os.environ.get("CONTROL") else 3):
        before = position()
        restart_with_clock(c, node, 3600)
        must(c.connect(node), *(f"INSERT INTO t VALUES ({-100 * node - id})" for id in range(100))), time.sleep(1)
        restart_with_clock(c, node, 0)
        if position() > before + 1000:
            break
    # The standby's own way to the archive, which goes a moment before the region does.
    link = far.scratch / "link"
    link.symlink_to(place)
    do("standby", sql(far), "--from", link)
    far.kill(0, 1, 2), link.unlink(), far.control("start", "--timeout", 1)
    must(c.connect(), *(f"INSERT INTO t VALUES ({id})" for id in range(1, 5001)))
    _, lsn = read(c, 0, 5000)
    c.kill(0, 1, 2)
    do("cluster", "promote", "--address", http(far))
    new = range(10_001, 20_001)
    must(far.connect(), *(f"INSERT INTO t VALUES ({id})" for id in new))
    got, why = read(far, lsn, new[-1])
    print("refused: " if got is None else "read to", why)
    missed = [] if got is None else set(new) - set(got)
    verdict(missed and f"with no error, the consumer missed {len(missed)} of {len(new)} rows from after the promotion: {min(missed)} to {max(missed)}")
