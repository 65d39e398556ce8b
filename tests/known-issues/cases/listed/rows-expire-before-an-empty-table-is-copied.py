"""PostgreSQL subscribes to an empty table, and has no free worker for a while. No row may expire before it has been copied.
CONTROL=1 gives the table a row first."""
from _expiry import (
    CONTROL,
    EXPIRE,
    FILL,
    PUBLISH,
    SMALL,
    TABLE,
    let_it_expire,
    lost,
    set_workers,
    subscribe,
)
from harness import Cluster, Postgres, must, verdict

with Cluster(1, **SMALL) as cluster, Postgres() as postgres:
    ours, archive = cluster.connect(), postgres.connect()
    must(ours, TABLE, PUBLISH, EXPIRE)
    if CONTROL:
        must(ours, "INSERT INTO ledger VALUES (1)")
    set_workers(archive, 0)
    must(archive, TABLE, subscribe(cluster))
    must(ours, f"{FILL} ON CONFLICT DO NOTHING")
    let_it_expire(ours)
    set_workers(archive, 2)
    problem = lost(ours, archive)
verdict(problem)
