"""A statement that waits for an idle transaction should hold up no other rows (promise 5; what is left of promises-4).

Seen: a scan through a secondary index, in a statement that writes, keeps its locks while it waits for one idle row.
"""
from harness import *
import threading

with Cluster(3, start=["--partitions", 8]) as c:
    idle, follower, payer = c.connect(0), c.connect(1), c.connect(2)
    must(idle, "CREATE TABLE a (id int PRIMARY KEY, k int, n int)", "CREATE INDEX ON a (k)", "CREATE TABLE b (n bigint)",
         "INSERT INTO a SELECT i, CASE WHEN i <= 40 THEN 1 ELSE i END, 0 FROM generate_series(1, 2000) i", "ANALYZE a",
         "BEGIN", "UPDATE a SET n = 5 WHERE id = 40")
    (thread := threading.Thread(target=follower.run, args=["INSERT INTO b SELECT sum(n) FROM a WHERE k = 1"])).start()
    time.sleep(2)
    must(payer, "SET statement_timeout = '2s'")
    held = [id for id in range(1, 6) if payer.run(f"UPDATE a SET n = n + 1 WHERE id = {id}").code]
    must(idle, "ROLLBACK")
    thread.join()
verdict(held and f"updates of the rows {held} waited behind the scan")
