"""On 6 nodes, pauses the backup and the arbiter of one key's partition for one request. Partition 0 stays up."""
import signal
import time

from _doubt import error_of
from harness import must


def choose(cluster):
    """A key, its primary, and the nodes to pause."""
    rows = must(cluster.connect(), "SELECT partition, primary_node, backup_node, arbiter_node FROM shardline_partitions")
    roles = {int(row[0]): [int(name[-1]) for name in row[1:]] for row in rows}
    for key, partition in enumerate([217, 46, 67, 125, 120, 140, 59]):
        primary, *others = roles[partition % len(roles)]
        if not set(others) & set(roles[0][:2]):
            return key, primary, others


def in_outage(cluster, nodes, db, sql, after=0):
    if after:
        db.send(b"Q", sql.encode() + b"\0")
        time.sleep(after)
    [cluster.signal(node, signal.SIGSTOP) for node in nodes]
    after or db.send(b"Q", sql.encode() + b"\0")
    error = error_of(db)
    [cluster.signal(node, signal.SIGCONT) for node in nodes]
    time.sleep(3)
    return error
