"""CREATE OR REPLACE TRIGGER on a partitioned table fails if a partition has a trigger of its own by that name. PostgreSQL replaces that too."""
from harness import *

with Cluster(1, start=["--partitions", 1]) as c:
    connection, rest = c.connect(), "FOR EACH ROW EXECUTE FUNCTION f()"
    must(connection, "CREATE TABLE p (n int) PARTITION BY LIST (n)", "CREATE TABLE p1 PARTITION OF p DEFAULT",
         "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'", f"CREATE TRIGGER t AFTER INSERT ON p1 {rest}")
    verdict(connection.run(f"CREATE OR REPLACE TRIGGER t AFTER INSERT ON p {rest}").code)
