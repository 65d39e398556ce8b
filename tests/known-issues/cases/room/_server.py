"""ON=pg gives PostgreSQL, ON=mixed two new nodes beside one of the last release, and otherwise it is a new cluster."""
import contextlib
import os

from harness import Cluster, Postgres


@contextlib.contextmanager
def server(partitions=12, memory="1GiB"):
    on, words = os.environ.get("ON"), {"start": ["--partitions", partitions], "flags": ["--cores", 1], "memory": memory}
    if on == "pg":
        with Postgres() as c:
            yield c
    elif on == "mixed":
        from _releases import OldCluster
        with OldCluster(3, **words) as c:
            c.replace(0)
            c.replace(1)
            yield c
    else:
        with Cluster(3, **words) as c:
            yield c
