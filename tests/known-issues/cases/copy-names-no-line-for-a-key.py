"""COPY should say which line of its file repeats a key."""
import subprocess

from _both import check
from harness import Cluster, Postgres, must


def scenario(server: Cluster | Postgres) -> str:
    must(server.connect(), "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (2)")
    words = ["psql", "-X", f"host=127.0.0.1 port={server.port} user=shardline dbname=shardline", "-c", "COPY t FROM STDIN"]
    said = subprocess.run(words, input="1\n2\n3\n", capture_output=True, text=True, check=False).stderr
    assert "duplicate key" in said, said
    return "" if "line 2" in said else "the error names no line"


check(scenario)
