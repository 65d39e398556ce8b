"""A role should not be able to hold up a row that a policy hides from it, even by a function of the row."""
from _both import check
from harness import Cluster, Postgres, must


def scenario(server: Cluster | Postgres) -> str:
    north, south = server.connect(), server.connect(1)
    must(north, "CREATE ROLE north; CREATE ROLE south",
         "CREATE TABLE wallets (id int PRIMARY KEY, city name, balance int); INSERT INTO wallets VALUES (1, 'north', 5), (2, 'south', 5)",
         "GRANT ALL ON wallets TO north, south; ALTER TABLE wallets ENABLE ROW LEVEL SECURITY",
         "CREATE FUNCTION is_own(name) RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1 = current_user; END'",
         "CREATE POLICY own ON wallets USING (is_own(city))")
    assert not must(north, "SET ROLE north", "BEGIN", "UPDATE wallets SET balance = 4 WHERE id = 1", "SELECT * FROM wallets WHERE id = 2 FOR UPDATE")
    must(south, "SET ROLE south", "SET lock_timeout = '3s'")
    result = south.run("UPDATE wallets SET balance = balance - 1 WHERE id = 2")
    return f"the other tenant's payment got {result}" if result.code else ""


check(scenario)
