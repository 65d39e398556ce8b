"""The statements before one that times out should give their results.

Seen: a batch is one job, and one that is stopped gives only its error.
"""
from harness import Cluster, must, verdict

with Cluster(1) as cluster:
    client = cluster.connect()
    must(client, "SET statement_timeout = 200")
    result = client.run("SELECT 1; SELECT pg_sleep(20)")
assert result.code == "57014", result
verdict("" if result.rows else "the first statement's row was not sent")
