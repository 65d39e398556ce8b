"""A locking loop that could commit should leave out a row that its body has changed.

Seen: in a pipeline it reads ten rows ahead, as it does in a block, and so returns that row.
"""
from _both import check
from _messages import SYNC, exchange, rows, statement

LOOP = """DO $$ DECLARE k int; BEGIN
    FOR k IN SELECT id FROM t ORDER BY id FOR UPDATE LOOP UPDATE t SET n = n + 1; END LOOP;
END $$"""


def scenario(server):
    client = server.connect()
    client.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
    found = rows(exchange(client, statement(LOOP) + statement("SELECT max(n) FROM t") + SYNC))
    return found != [("1",)] and f"the loop's rounds were {found}, not 1"


check(scenario)
