"""A field should be dropped, though a view spells out a row of its type."""
from _both import check
from harness import Cluster, Postgres, must


def scenario(server: Cluster | Postgres) -> str:
    client = server.connect()
    must(client, "CREATE TYPE pair AS (a int, b int)", "CREATE VIEW v AS SELECT (ROW(1, 2)::pair).b")
    result = client.run("ALTER TYPE pair DROP ATTRIBUTE a")
    return f"it got {result}" if result.code else ""


check(scenario)
