"""`ALTER DOMAIN ... ADD CHECK` is accepted as valid though stored values fail it, if it casts to another domain. CONTROL=1 spells the condition out."""

import os

from harness import Cluster, must, verdict

with Cluster(1) as cluster:
    it = cluster.connect()
    must(
        it,
        "CREATE DOMAIN fare AS int",
        "CREATE DOMAIN small AS int CHECK (VALUE < 10)",
        "CREATE TABLE t (x fare)",
        "INSERT INTO t VALUES (50)",
    )
    added = it.run(f"ALTER DOMAIN fare ADD CHECK ({'VALUE < 10' if os.environ.get('CONTROL') else 'VALUE::small > 0'})")
    again = it.run("INSERT INTO t VALUES (50)")
verdict(not added.code and again.code and f"the check was accepted over a stored 50, but a new 50 gets {again}")
