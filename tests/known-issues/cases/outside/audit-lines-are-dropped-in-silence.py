"""The audit log's disk is full. A use of an audited table must then be refused, or the node must at least say that lines are lost."""
import os
import time

from harness import Cluster, must, verdict

with Cluster(1, flags=["--cores", "2", "--audit-log"]) as c:
    must(c.connect(), "CREATE TABLE cards (id int PRIMARY KEY)", "INSERT INTO cards VALUES (1)", "CREATE ROLE shardline_audit", "GRANT SELECT ON cards TO shardline_audit")
    c.control("stop")
    [file] = (c.dir / "node-0/audit").iterdir()
    file.unlink()
    if not os.environ.get("CONTROL"):
        file.symlink_to("/dev/full")
    known = len(c.log(0))
    c.control("start")
    try:
        rows = c.connect().run("SELECT * FROM cards").rows
    except OSError:
        rows = []
    time.sleep(3)
    logged = any("public.cards" in it.read_text() for it in file.parent.iterdir() if not it.is_symlink())
    warned = "audit" in c.log(0)[known:].lower()
    verdict(rows and not logged and not warned and "a login and a read of cards went unlogged, and the node's messages say nothing of it")
