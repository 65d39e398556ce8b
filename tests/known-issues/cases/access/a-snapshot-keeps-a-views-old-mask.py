"""A view shows card numbers through a function, which is replaced by one that hides them. An open READ ONLY transaction
must not go on reading them, as it cannot once the view itself is replaced. CONTROL=1 replaces the view instead."""
import os

from harness import Cluster, must, verdict

with Cluster(1, start=["--partitions", 4], flags=["--cores", 1]) as cluster:
    admin = cluster.connect()
    must(admin, "CREATE USER guest PASSWORD 'x'", "CREATE TABLE cards (number text PRIMARY KEY)", "INSERT INTO cards VALUES ('4111')",
         "CREATE FUNCTION mask(text) RETURNS text LANGUAGE sql AS 'SELECT $1'", "CREATE VIEW shown AS SELECT mask(number) FROM cards",
         "CREATE TABLE other (id int PRIMARY KEY)", "GRANT SELECT ON shown, other TO guest")
    guest = cluster.connect(user="guest", password="x")
    must(guest, "BEGIN READ ONLY", "TABLE other")
    must(admin, "CREATE OR REPLACE VIEW shown AS SELECT text '****' AS mask FROM cards" if os.environ.get("CONTROL")
         else "CREATE OR REPLACE FUNCTION mask(text) RETURNS text LANGUAGE sql AS $$SELECT '****'$$")
    rows = guest.run("TABLE shown").rows
verdict(rows == [("4111",)] and f"after the mask was put on, the role read {rows}")
