"""The subscriber is restored from a backup of its own, and reconnects while the rows that it has lost are still here. They should not expire.

The table's owner has resumed its expiry, as the manual says to. CONTROL=1 only restarts the subscriber.
"""

import os
import subprocess
import time

from _subscriber import lost, subscribe, wait_for, write
from harness import Cluster, Postgres, must, verdict


def restart(postgres, meanwhile):
    postgres._as_postgres("pg_ctl -w -D data -m fast stop")
    subprocess.run(meanwhile, shell=True, check=True, cwd=postgres.dir)
    postgres._as_postgres("pg_ctl -w -D data -l log restart")


with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster, Postgres() as postgres:
    subscribe(cluster, postgres)
    restart(postgres, "cp -a data backup")
    write(cluster, 30)
    wait_for(postgres.connect(), "SELECT FROM fares WHERE id > 0")
    written = must(cluster.connect(), "SELECT pg_current_wal_lsn()")[0][0]
    wait_for(cluster.connect(), f"SELECT FROM pg_replication_slots WHERE slot_name = 's' AND confirmed_flush_lsn >= '{written}'")
    restart(postgres, "true" if os.environ.get("CONTROL") else "rm -r data && mv backup data")
    time.sleep(3)
    wait_for(cluster.connect(), "SELECT FROM fares HAVING count(*) = 101")
    missing = lost(cluster, postgres, 60)
verdict(missing and f"{missing} of 100 rows are in neither database")
