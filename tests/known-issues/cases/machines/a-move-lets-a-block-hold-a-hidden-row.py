"""A tenant's open block has named another tenant's row. A move carries the block. A payment must still get that row.
CONTROL=1 has no move."""

import os
import time

from harness import Cluster, must, verdict

with Cluster(4, start=["--partitions", 8], flags=["--cores", 1]) as c:
    admin = c.connect()
    must(
        admin,
        "CREATE TABLE wallets (id int PRIMARY KEY, city int, balance int)",
        "INSERT INTO wallets SELECT generate_series(1, 12), 2, 100",
        "CREATE TABLE notes (n int)",
        "CREATE USER tenant PASSWORD 'pw'",
        "GRANT ALL ON wallets, notes TO tenant",
        "ALTER TABLE wallets ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY own ON wallets USING (city = current_setting('app.city')::int)",
    )
    tenants = [c.connect(user="tenant", password="pw", options="-c app.city=1") for _ in range(12)]
    for row, tenant in enumerate(tenants, 1):
        must(tenant, "BEGIN", "INSERT INTO notes VALUES (1)", f"SELECT FROM wallets WHERE id = {row} FOR UPDATE")
    time.sleep(0.5)
    if not os.environ.get("CONTROL"):
        assert not c.control("drain", "--node", 1).returncode
    must(admin, "SET lock_timeout = '3s'")
    codes = [admin.run(f"UPDATE wallets SET balance = balance - 1 WHERE id = {row}").code for row in range(1, 13)]
verdict(any(codes) and f"{codes.count('55P03')} of 12 payments waited 3 s for a row that its holder cannot see: {codes}")
