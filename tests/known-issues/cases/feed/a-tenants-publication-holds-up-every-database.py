"""Changes to unrelated objects do not wait for each other, and no tenant holds up another's database.

The owner of `lyon` adds a table to a publication, in a migration that is still open. Another tenant then makes a temporary
table, and the superuser makes a role and limits `lyon`. CONTROL=1 has the migration add a column instead.
"""

import os

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    admin = cluster.connect()
    for name in ("lyon", "paris"):
        must(admin, f"CREATE USER {name} PASSWORD 'secret'", f"CREATE DATABASE {name} OWNER {name}")
    lyon, paris = (cluster.connect(1, name, name, password="secret") for name in ("lyon", "paris"))
    must(lyon, "CREATE TABLE taps (id int PRIMARY KEY)", "CREATE PUBLICATION archive")
    must(lyon, "BEGIN", "ALTER TABLE taps ADD note text" if os.environ.get("CONTROL") else "ALTER PUBLICATION archive ADD TABLE taps")
    held = []
    for client, statement in [
        (paris, "CREATE TEMPORARY TABLE scratch (a int)"),
        (admin, "CREATE ROLE newcomer"),
        (admin, "ALTER DATABASE lyon SET shardline.max_size = '1GB'"),
    ]:
        must(client, "SET statement_timeout = '5s'")
        held += [statement] if client.run(statement).code else []
        lyon.run("SELECT 1")
verdict(held and f"these waited 5 s for another database's publication: {held}")
