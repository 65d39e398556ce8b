"""An idle block that has read a hidden row should not hold up its writer, though it has made a temporary table. CONTROL=1 only inserts."""
import os

from harness import Cluster, must, verdict

with Cluster(1, start=["--partitions", 4]) as c:
    admin = c.connect()
    must(admin, """CREATE ROLE tenant LOGIN PASSWORD 'x'; CREATE TABLE wallets (id int PRIMARY KEY, city int); CREATE TABLE notes (n int);
        INSERT INTO wallets VALUES (2, 2); ALTER TABLE wallets ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON wallets USING (city = 1);
        GRANT ALL ON wallets, notes TO tenant; SET lock_timeout = '5s'""")
    tenant = c.connect(user="tenant", password="x")
    work = "INSERT INTO notes VALUES (1)" if os.environ.get("CONTROL") else os.environ.get("WORK", "CREATE TEMP TABLE scratch (n int)")
    steps = ["SELECT FROM wallets WHERE id = 2", work]
    must(tenant, "BEGIN", *(steps[::-1] if os.environ.get("FIRST") else steps))
    got = admin.run("UPDATE wallets SET city = 3 WHERE id = 2")
    print(got, tenant.run("COMMIT"))
verdict(got.code and f"the hidden row's writer got {got}")
