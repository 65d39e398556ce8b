"""One PUT of a manifest gets 504 from a gateway, and reaches the store later all the same. Later commits must still be restorable."""
import os
import time

from _s3 import PLACE, Store, cluster, error, instant, need, tool, within
from harness import must, verdict

with Store() as s3, cluster(3) as source, cluster(1, 5) as target:
    db, late = source.connect(), {}
    must(db, "CREATE TABLE t (id int PRIMARY KEY)")
    need("backup", source, "--to", PLACE, "--continuous")

    def delay_one(method, key, body):
        if method == "PUT" and key.startswith("manifests/") and not late:
            late[key] = body
            return error(504, "GatewayTimeout")

    s3.hook = delay_one
    time.sleep(4)
    # This ends the volume, as a restart or its age would.
    need("backup", source, "--to", PLACE, "--continuous", "--keep", "8days")
    if not os.environ.get("CONTROL"):
        s3.objects.update(late)
    time.sleep(10)
    must(db, "INSERT INTO t SELECT generate_series(1, 1000)")
    after = instant()
    within(45, lambda: tool("restore", None, "--from", PLACE, "--check", "--as-of", after)[0])
    print(source.control("status").stdout[-400:])
    print(need("restore", None, "--from", PLACE, "--check"), need("restore", target, "--from", PLACE), sep="\n")
    [(count,)] = must(target.connect(), "SELECT count(*) FROM t")
    verdict(count != "1000" and f"the latest instant has {count} of the 1000 rows that were committed before {after}, 45 s earlier")
