"""The store ignores If-None-Match on a PUT. Changing --keep must leave the archive restorable."""
import os

from _s3 import PLACE, Store, cluster, instant, tool, within
from harness import must, verdict

with Store() as s3, cluster(1) as source:
    s3.has_conditions = bool(os.environ.get("CONTROL"))
    must(source.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    accepted, said = tool("backup", source, "--to", PLACE, "--continuous")
    if not accepted:
        print(said)
        verdict("")
    before = instant()
    check = lambda: tool("restore", None, "--from", PLACE, "--check", "--as-of", before)
    assert within(15, lambda: check()[0])
    print(tool("backup", source, "--to", PLACE, "--continuous", "--keep", "8days", "--timeout", 15))
    whole, said = check()
    verdict(not whole and f"an instant that could be restored is gone: {said}")
