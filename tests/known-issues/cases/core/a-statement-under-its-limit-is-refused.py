"""A statement may have 16 MiB. One with a literal of 15.9 MiB gets 53200 on an empty node of 8 GiB. CONTROL=1 sends 12 MiB."""
import os

from harness import Cluster, verdict

with Cluster(1, start=["--partitions", 4], flags=["--cores", 1], memory="8GiB") as cluster:
    result = cluster.connect().run("SELECT length('%s')" % ("x" * int((12 if os.environ.get("CONTROL") else 15.9) * 2**20)))
verdict(result.code and str(result))
