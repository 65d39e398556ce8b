"""A block has locked every row of a table by a scan. Another's scan with NOWAIT must fail at once with 55P03."""
from _both import check
from harness import must


def scenario(server):
    holder, other = server.connect(), server.connect(1)
    must(holder, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)", "BEGIN; SELECT 1 FROM t FOR UPDATE")
    must(other, "SET statement_timeout = '3s'")
    result = other.run("SELECT id FROM t FOR UPDATE NOWAIT")
    return result.code != "55P03" and f"it got {result}"


check(scenario)
