"""A standby of two machines has lost one. `promote --without` is accepted, but no partition ever serves."""
import os

from _archive import archive, command, do, http, sql
from harness import PORT, Cluster, must, verdict

SMALL = {"start": ["--partitions", 12], "flags": ["--cores", 1]}
with Cluster(3, **SMALL) as c, Cluster(3 if os.environ.get("CONTROL") else 2, port=PORT + 5, **SMALL) as far:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 1000)")
    do("standby", sql(far), "--from", archive(c))
    c.kill(0, 1, 2), far.kill(1)
    ok, said = command("cluster", "promote", "--address", http(far), "--without", "node-1", "--timeout", 20)
    print(*[line for line in far.log(0).splitlines() if "WARN" in line][-3:], sep="\n")
    count = far.connect().run("SELECT count(*) FROM t")
    verdict("" if ok and count.rows == [("1000",)] else f"promote said '{said.splitlines()[-1].strip()}', and a read gave {count}")
