"""A row whose update has been rolled back to a savepoint stays locked against writers, if its block has written another."""
from _both import check
from harness import must


def scenario(server):
    first, second = server.connect(0), server.connect(1)
    must(first, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
    must(first, "BEGIN", "INSERT INTO t VALUES (2, 0)", "SAVEPOINT s", "UPDATE t SET n = 1 WHERE id = 1", "ROLLBACK TO s")
    must(second, "SET lock_timeout = 1000")
    result = second.run("UPDATE t SET n = 2 WHERE id = 1")
    return result.code and f"another writer of the row got {result}"


check(scenario)
