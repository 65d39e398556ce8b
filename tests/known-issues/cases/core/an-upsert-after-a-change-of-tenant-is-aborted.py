"""A block should not be aborted for holding up a row that its present tenant can see."""
from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 1]) as cluster:
    block, other = cluster.connect(), cluster.connect(1)
    must(block, "CREATE ROLE app; CREATE TABLE wallets (id int PRIMARY KEY, city int, balance int)",
         "INSERT INTO wallets VALUES (1, 1, 5), (2, 2, 5); GRANT ALL ON wallets TO app; ALTER TABLE wallets ENABLE ROW LEVEL SECURITY",
         "CREATE POLICY own ON wallets USING (city = current_setting('app.city')::int)")
    must(block, "SET ROLE app", "BEGIN", "SET app.city = 1", "UPDATE wallets SET balance = 4 WHERE id = 1",
         "SET app.city = 2", "INSERT INTO wallets VALUES (2, 2, 0) ON CONFLICT DO NOTHING")
    must(other, "SET lock_timeout = '2s'")
    other.run("DELETE FROM wallets WHERE id = 2")
    result = block.run("COMMIT")
verdict(f"the block got {result}" if result.code else "")
