"""Expired rows normally go within a minute, whatever happens in another database.

In the database `lyon` a trigger adds up what expires, as the manual suggests, and an open transaction holds that total's row.
Rows that then expire in `paris`, which has no trigger, must be gone in 75 s. CONTROL=1 holds no row.
"""

import os
import time

from harness import Cluster, must, verdict

with Cluster(3, flags=["--cores", 1]) as cluster:
    admin, tenants = cluster.connect(), {}
    for name in ("lyon", "paris"):
        must(admin, f"CREATE USER {name} PASSWORD 'secret'", f"CREATE DATABASE {name} OWNER {name}")
        tenants[name] = cluster.connect(0, name, name, password="secret")
        must(tenants[name], "CREATE TABLE taps (id int PRIMARY KEY, at timestamptz) WITH (ttl_expiration_expression = 'at')")
    lyon, paris = tenants.values()
    must(
        lyon,
        "CREATE TABLE total (id int PRIMARY KEY, taps int); INSERT INTO total VALUES (1, 0)",
        "CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE total SET taps = taps + 1 WHERE id = 1; RETURN NULL; END'",
        "CREATE TRIGGER add_up AFTER DELETE ON taps FOR EACH ROW EXECUTE FUNCTION add_up()",
    )
    holder = cluster.connect(1, "lyon", "lyon", password="secret")
    must(holder, "BEGIN", "SELECT 1" if os.environ.get("CONTROL") else "UPDATE total SET taps = 0 WHERE id = 1")
    must(lyon, "INSERT INTO taps SELECT generate_series(1, 20000), now()")
    time.sleep(20)
    must(paris, "INSERT INTO taps SELECT generate_series(1, 300), now()")
    began, left = time.time(), 300
    while left and time.time() - began < 75:
        time.sleep(2)
        holder.run("SELECT 1")
        left = int(must(paris, "SELECT count(*) FROM taps")[0][0])
    print(f"{left} rows are left after {time.time() - began:.0f} s")
verdict(left and f"{left} of another database's 300 expired rows are still there after 75 s")
