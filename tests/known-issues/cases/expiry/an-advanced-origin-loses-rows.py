"""The subscriber skips a transaction that it cannot apply, by pg_replication_origin_advance to that commit's end.
CONTROL=1 advances it to the present position instead, which pauses."""
import os
import time

from _subscriber import OPTIONS, disable, subscribe
from harness import Cluster, Postgres, must, verdict

with Cluster(3, flags=["--cores", 1]) as cluster, Postgres() as postgres:
    here, archive, witness = cluster.connect(), postgres.connect(), cluster.connect(replication="database")
    must(here, "CREATE TABLE fares (id int PRIMARY KEY, at timestamptz) WITH (ttl_expiration_expression = 'at')")
    must(here, f"CREATE PUBLICATION p FOR TABLE fares {OPTIONS}")
    must(archive, "CREATE TABLE fares (id int PRIMARY KEY CHECK (id <> 100), at timestamptz)")
    subscribe(archive, cluster)
    must(witness, "CREATE_REPLICATION_SLOT w TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT")
    witness.send(b"Q", b"START_REPLICATION SLOT w LOGICAL 0/0 (proto_version '1', publication_names 'p')\0")
    must(here, "INSERT INTO fares SELECT i, now() + '10 s' FROM generate_series(1, 100) i")
    while (body := witness.receive()[1])[:1] + body[25:26] != b"wC":
        pass
    witness.close()
    disable(archive)
    lsn = must(here, "SELECT pg_current_wal_lsn()")[0][0] if os.environ.get("CONTROL") else body[35:43].hex("/", 4)
    must(archive, f"SELECT pg_replication_origin_advance('pg_' || oid, '{lsn}') FROM pg_subscription", "ALTER SUBSCRIPTION s ENABLE")
    time.sleep(55)
    sent, left = (must(it, "SELECT count(*) FROM fares")[0][0] for it in (archive, here))
verdict("100" not in (sent, left) and f"of 100 rows, the archive has {sent}, and Shardline {left}")
