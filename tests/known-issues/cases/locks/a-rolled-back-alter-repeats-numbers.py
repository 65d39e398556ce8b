"""A block changes a sequence's increment, draws and rolls back. Its numbers are given again. CONTROL=1 keeps the increment."""
import os

from harness import Cluster, must, verdict

DRAW = "SELECT nextval('receipts') FROM generate_series(1, 5)"

with Cluster(3, start=["--partitions", 8], flags=["--cores", 2]) as cluster:
    client = cluster.connect()
    must(client, "CREATE SEQUENCE receipts", DRAW)
    first = must(client, "BEGIN", f"ALTER SEQUENCE receipts INCREMENT {1 if os.environ.get('CONTROL') else 2}", DRAW)
    repeated = set(first) & set(must(client, "ROLLBACK", DRAW))
verdict(repeated and f"{sorted(repeated)} were given twice")
