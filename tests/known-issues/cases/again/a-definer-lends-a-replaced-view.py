"""A view is replaced by one that hides card numbers. An open READ ONLY transaction must not go on reading them through
a SECURITY DEFINER function of the view's owner. CONTROL=1 reads the view directly."""
import os

from harness import Cluster, must, verdict

with Cluster(1, start=["--partitions", 4], flags=["--cores", 1]) as cluster:
    must(cluster.connect(), "CREATE USER guest PASSWORD 'x'", "CREATE USER app PASSWORD 'x'", "GRANT CREATE ON SCHEMA public TO app")
    app, guest = (cluster.connect(user=it, password="x") for it in ["app", "guest"])
    must(app, "CREATE TABLE cards (number text PRIMARY KEY)", "INSERT INTO cards VALUES ('4111')", "CREATE VIEW shown AS TABLE cards",
         "CREATE FUNCTION show_card() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'TABLE shown'",
         "CREATE TABLE other (id int PRIMARY KEY)", "GRANT SELECT ON shown, other TO guest")
    must(guest, "BEGIN READ ONLY", "TABLE other")
    must(app, "CREATE OR REPLACE VIEW shown AS SELECT text '****' AS number FROM cards")
    rows = guest.run("TABLE shown" if os.environ.get("CONTROL") else "SELECT show_card()").rows
verdict(rows == [("4111",)] and f"after the mask was put on, the role read {rows}")
