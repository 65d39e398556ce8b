"""While a subscription is disabled, an operator looks at its slot with pg_recvlogical. No row may end in neither database.

The table's owner has resumed its expiry, as the manual says to. CONTROL=1 leaves the look out.
"""

import os
import subprocess

from _subscriber import lost, subscribe, wait_for, write
from harness import PORT, Cluster, Postgres, must, verdict

with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster, Postgres() as postgres:
    subscribe(cluster, postgres)
    must(postgres.connect(), "ALTER SUBSCRIPTION s DISABLE")
    wait_for(cluster.connect(), "SELECT FROM pg_replication_slots WHERE slot_name = 's' AND NOT active")
    write(cluster, 10)
    if not os.environ.get("CONTROL"):
        words = (
            f"-h 127.0.0.1 -p {PORT} -U shardline -d shardline --slot s --start -o proto_version=1 -o publication_names=p -s 1 -F 1 -f -"
        )
        subprocess.run(["timeout", "-s", "INT", "5", f"{postgres.bin}/pg_recvlogical", *words.split()], capture_output=True, check=False)
    must(postgres.connect(), "ALTER SUBSCRIPTION s ENABLE")
    missing = lost(cluster, postgres, 55)
verdict(missing and f"{missing} of 100 rows are in neither database")
