"""A READ ONLY block copies a big table a page at a time, but gets 53200 if a policy binds its role."""

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 64], flags=["--cores", 1], memory="256MiB") as cluster:
    db = cluster.connect()
    must(
        db,
        "CREATE TABLE wide (id int PRIMARY KEY, city int, pad text)",
        "CREATE ROLE app",
        "GRANT SELECT ON wide TO app",
        "ALTER TABLE wide ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY p ON wide USING (city = 1)",
    )
    for first in range(0, 90000, 1500):
        must(db, f"INSERT INTO wide SELECT g, 1, repeat(md5(g::text), 30) FROM generate_series({first}, {first + 1499}) g")
    must(db, "BEGIN READ ONLY", "COPY wide TO STDOUT", "SET LOCAL ROLE app")
    verdict(db.run("COPY wide TO STDOUT").code == "53200" and "53200 under a policy")
