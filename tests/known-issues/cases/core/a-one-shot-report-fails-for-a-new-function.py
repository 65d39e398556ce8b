"""A one-shot report sums a table whose policy has a call, and calls a function, while a migration replaces that function.
The server should run the report again by itself. CONTROL=1: the table has no policy."""

import collections
import os
import threading
import time

from harness import Cluster, must, verdict

DEFINE = "CREATE OR REPLACE FUNCTION {}() RETURNS int LANGUAGE sql STABLE AS 'SELECT {}'"
REPORT = "SELECT sum(id), rate() FROM fares"
with Cluster(3, start=["--partitions", 6], flags=["--cores", 1]) as c:
    admin, ends, until = c.connect(), collections.Counter(), time.time() + 8
    must(admin, "CREATE TABLE fares (id int PRIMARY KEY)", "INSERT INTO fares SELECT generate_series(1, 5000)", DEFINE.format("rate", 0))
    must(admin, "CREATE ROLE app LOGIN PASSWORD 'x'", "GRANT ALL ON fares TO app")
    if not os.environ.get("CONTROL"):
        must(admin, "ALTER TABLE fares ENABLE ROW LEVEL SECURITY", DEFINE.format("least_id", 0), "CREATE POLICY p ON fares USING (id > least_id())")

    def reports(node, user, wrap):
        link = c.connect(node, user=user, password="x")
        while time.time() < until:
            result = link.run(wrap.format(REPORT))
            ends[user, wrap, result.code and f"{result.code} {result.message}"] += 1
            if link.status != "I":
                link.run("ROLLBACK")

    forms = [(user, wrap) for user in ("shardline", "app") for wrap in ("{}", "BEGIN; {}; COMMIT")]
    threads = [threading.Thread(target=reports, args=(n % 3, *forms[n % 4])) for n in range(8)]
    [it.start() for it in threads]
    number = 0
    while time.time() < until:
        must(admin, DEFINE.format("rate", number := number + 1))
        time.sleep(0.05)
    [it.join() for it in threads]
print(number, "changes", *ends.items(), sep="\n")
verdict((failed := sum(count for (*_, end), count in ends.items() if end)) and f"{failed} one-shot reports got an error")
