"""Two databases subscribe to one publication. The archive has no free worker yet, and the other copies the table a second time.
No row may expire before the archive has it. CONTROL=1 leaves out the second copy."""
from _expiry import (
    CONTROL,
    EXPIRE,
    FILL,
    PUBLISH,
    SMALL,
    TABLE,
    await_copy,
    let_it_expire,
    lost,
    set_workers,
    subscribe,
    wait_until,
)
from harness import PORT, Cluster, Postgres, must, verdict

with Cluster(1, **SMALL) as cluster, Postgres() as first, Postgres(PORT + 18) as second:
    ours, mirror, archive = cluster.connect(), first.connect(), second.connect()
    must(ours, TABLE, PUBLISH, "CREATE PUBLICATION nothing", FILL)
    must(mirror, TABLE, subscribe(cluster, "mirror"))
    await_copy(mirror)
    set_workers(archive, 0)
    must(archive, TABLE, subscribe(cluster))
    assert wait_until(lambda: must(ours, "SELECT active FROM pg_replication_slots WHERE slot_name = 'archive'") == [("t",)], 15)
    must(ours, EXPIRE)
    if not CONTROL:
        must(mirror, "ALTER SUBSCRIPTION mirror SET PUBLICATION nothing", "TRUNCATE ledger", "ALTER SUBSCRIPTION mirror SET PUBLICATION archive")
        await_copy(mirror)
    let_it_expire(ours)
    set_workers(archive, 2)
    problem = lost(ours, archive)
verdict(problem)
