"""A restored cluster and its original both commit to one row. A used slot should refuse the position of each of the original's commits."""
import struct
import subprocess
import tempfile
import threading
import time

from harness import BINARY, PORT, Cluster, must, verdict

COMMITS = 1500


def stream(cluster, position=0):
    link = cluster.connect(replication="database")
    link.send(b"Q", f"START_REPLICATION SLOT s LOGICAL {position >> 32:X}/{position % 2**32:X} (proto_version '1', publication_names 'p')\0".encode())
    return link, link.receive()[0] == b"W"


def ends(cluster):
    link, found = stream(cluster)[0], set()
    while len(found) < COMMITS:
        if (body := link.receive()[1])[:1] == b"w" and body[25:26] == b"C":
            found.add(struct.unpack("!Q", body[35:43])[0])
    link.close()
    return found


def write(cluster):
    must(cluster.connect(), *["UPDATE t SET n = n + 1 WHERE id = 1"] * COMMITS)


with tempfile.TemporaryDirectory() as home, Cluster(1, ["--partitions", 2]) as old, Cluster(1, ["--partitions", 2], port=PORT + 5) as new:
    must(old.connect(), "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)", "CREATE PUBLICATION p FOR TABLE t",
         "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    subprocess.run([BINARY, "backup", f"127.0.0.1:{PORT}", "--continuous", "--to", f"{home}/archive"], check=True, capture_output=True)
    subprocess.run([BINARY, "restore", f"127.0.0.1:{PORT + 5}", "--from", f"{home}/archive"], check=True, capture_output=True)
    (other := threading.Thread(target=write, args=[old])).start()
    write(new)
    other.join()
    shared = ends(old) & ends(new)
    time.sleep(1)
    verdict(shared and stream(new, max(shared))[1] and f"{len(shared)} of {COMMITS} positions are in both histories, and the last is accepted")
