"""The store has filled up. A shorter --keep must delete what is older, and so let archiving go on."""
import os
import time

from _s3 import PLACE, Store, cluster, error, need, tool, within
from harness import must, verdict

with Store() as s3, cluster(1) as source:
    db, size = source.connect(), lambda: sum(map(len, list(s3.objects.values())))
    must(db, "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 30000) n")
    # Each round leaves a set of bases, as six hours would.
    for _ in range(3):
        need("backup", source, "--to", PLACE, "--continuous")
        need("backup", source, "--to", PLACE, "--stop")
    need("backup", source, "--to", PLACE, "--continuous")
    time.sleep(15)
    quota = size()
    if not os.environ.get("CONTROL"):
        grows = lambda key, body: len(body) > len(s3.objects.get(key, b"")) and key != "label"
        s3.hook = lambda method, key, body: method == "PUT" and grows(key, body) and size() + len(body) > quota and error(507, "StorageFull")
    time.sleep(2)
    print(tool("backup", source, "--to", PLACE, "--continuous", "--keep", "10s", "--timeout", 20)[1][-500:])
    shrank = within(20, lambda: size() < quota * 0.8 or any(key.startswith("floors/") for key in list(s3.objects)))
    verdict(not shrank and f"40 s after --keep 10s nothing has been deleted: the store has {size()} bytes of its {quota}, three quarters of them needless")
