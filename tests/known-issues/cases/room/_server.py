"""ON=pg gives PostgreSQL, and otherwise it is a new cluster."""
import contextlib
import os

from harness import Cluster, Postgres


@contextlib.contextmanager
def server(partitions=12, memory="1GiB"):
    on, words = os.environ.get("ON"), {"start": ["--partitions", partitions], "flags": ["--cores", 1], "memory": memory}
    if on == "pg":
        with Postgres() as c:
            yield c
    else:
        with Cluster(3, **words) as c:
            yield c
