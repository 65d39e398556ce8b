"""A block has only read, and has released its session's advisory lock. It should commit, though a writer has since changed what it read."""
from _both import check
from harness import Cluster, Postgres, must


def scenario(server: Cluster | Postgres) -> str:
    reader, writer = server.connect(), server.connect(1)
    must(reader, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)", "SELECT pg_advisory_lock(1)")
    must(reader, "BEGIN", "SELECT n FROM t WHERE id = 1", "SELECT pg_advisory_unlock(1)")
    must(writer, "UPDATE t SET n = 1 WHERE id = 1")
    result = reader.run("COMMIT")
    return f"its COMMIT got {result}" if result.code else ""


check(scenario)
