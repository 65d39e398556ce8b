"""A segment in S3 has lost its end. The standby must stop before it, name it, and still be fit to promote."""
import os
import time

from _s3 import PLACE, Store, cluster, instant, need, tool
from harness import must, verdict

with Store() as s3, cluster(1) as source, cluster(3, 5) as standby:
    db = source.connect()
    must(db, "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (0, 'first')")
    need("backup", source, "--to", PLACE, "--continuous")
    instant()
    need("standby", standby, "--from", PLACE)

    def cut_short(method, key, body):
        if method == "PUT" and key.startswith("segments/") and len(body) > 200_000:
            return s3.answer(method, key, {}, {}, body[:len(body) // 2])

    if not os.environ.get("CONTROL"):
        s3.hook = cut_short
    must(db, "INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 30000) n")
    time.sleep(5)
    dead = standby.dead()
    print("check:", tool("restore", None, "--from", PLACE, "--check")[1][:400])
    for node in dead:
        print(node, [line[:250] for line in standby.log(node).splitlines() if "panicked" in line][:1])
        standby.control("restart", "--node", node, "--timeout", 3)
    time.sleep(2)
    again, promoted = standby.dead(), standby.control("promote", "--timeout", 20)
    print("promote:", promoted.stdout, promoted.stderr)
    verdict((dead or promoted.returncode) and f"the standby's nodes {dead} died, and {again} again after a restart; promote: {promoted.stderr.strip()[:200]}")
