"""A portal's query should fail only when it is executed.

Seen: the next statement that may write gets its error.
"""
from harness import must
from _both import check
from _messages import SYNC, bind, errors, exchange, parse, statement


def scenario(server):
    connection = server.connect()
    must(connection, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (0)", "BEGIN")
    unread = parse("SELECT 1 / id FROM t") + bind(portal="unread")
    failed = errors(exchange(connection, unread + statement("INSERT INTO t VALUES (1)") + SYNC))
    return failed and f"the INSERT got {failed[0]}"


check(scenario)
