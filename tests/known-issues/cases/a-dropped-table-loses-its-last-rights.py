"""A snapshot should go by the rights that a table had when it was dropped: a reader keeps it, and its former owner does not."""
from harness import Cluster, must, verdict

with Cluster(1) as cluster:
    admin = cluster.connect()
    must(admin, "CREATE USER clerk PASSWORD 'x'", "CREATE TABLE granted AS SELECT 1", "GRANT SELECT ON granted TO clerk",
         "CREATE TABLE owned AS SELECT 1", "ALTER TABLE owned OWNER TO clerk")
    clerk = cluster.connect(user="clerk", password="x")
    must(clerk, "BEGIN READ ONLY", "LOCK granted IN ACCESS SHARE MODE", "TABLE granted")
    must(admin, "ALTER TABLE owned OWNER TO shardline", "DROP TABLE granted, owned")
    owned, granted = clerk.run("TABLE owned"), clerk.run("TABLE granted")
verdict((granted.code or not owned.code) and f"the former owner got {owned}, and the reader {granted}")
