"""A runaway job takes nearly all of a smallserial's numbers. The original still inserts. A restore to before that job has one row, and
refuses every insert with 2200H, without a word: it goes on from the archive's end, and then skips. CONTROL=1 leaves the job out.
"""
import time

from _storage import CONTROL, Nodes, do, stamp
from harness import must, verdict

with Nodes(1) as near, Nodes(1, offset=3, name="far") as far:
    client, archive = near.connect(), near.root / "archive"
    must(client, "CREATE TABLE stations (id smallserial PRIMARY KEY, code int UNIQUE)", "INSERT INTO stations (code) VALUES (1)")
    do("backup", near.sql(), "--to", archive, "--continuous")
    time.sleep(2)
    before = stamp()
    time.sleep(1.5)
    if not CONTROL:
        must(client, "INSERT INTO stations (code) SELECT 1 FROM generate_series(1, 32600) ON CONFLICT DO NOTHING")
    must(client, "INSERT INTO stations (code) VALUES (2)")
    time.sleep(3)
    print(do("restore", far.sql(), "--from", archive, "--as-of", before))
    result = far.connect().run("INSERT INTO stations (code) VALUES (2) RETURNING id")
verdict(result.code and f"the restored cluster: {result}")
