"""Every node runs this release, but the upgrade is not finalized. The archive's subscription is dropped and made again.
What is written in between must not expire, unless the drop is refused. CONTROL=1 finalizes first."""
import os

import harness
from _expiry import (
    CONTROL,
    EXPIRE,
    FILL,
    PUBLISH,
    TABLE,
    await_copy,
    let_it_expire,
    lost,
    subscribe,
)
from harness import BINARY, Cluster, Postgres, must, verdict

harness.BINARY = os.environ["SHARDLINE_PREVIOUS"]
with Cluster(1, start=["--partitions", 2]) as cluster, Postgres() as postgres:
    cluster.control("stop")
    harness.BINARY = BINARY
    cluster.control("start").check_returncode()
    if CONTROL:
        cluster.control("finalize").check_returncode()
    ours, archive = cluster.connect(), postgres.connect()
    must(ours, TABLE, PUBLISH, EXPIRE)
    must(archive, TABLE, subscribe(cluster))
    await_copy(archive)
    is_refused = archive.run("DROP SUBSCRIPTION archive").code
    must(ours, FILL)
    let_it_expire(ours)
    if not is_refused:
        must(archive, subscribe(cluster))
    problem = lost(ours, archive)
verdict(problem)
