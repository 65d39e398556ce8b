"""A pg_dump of this release is loaded after some of its rows have expired. The foreign key must come back, and leave no orphans.
A sleep stands for the time that other tables and indexes take. CONTROL=1 has the rows expire next year."""
import glob
import subprocess

from _expiry import CONTROL, SMALL
from harness import PORT, Cluster, must, verdict

programs = max(glob.glob("/usr/lib/postgresql/*/bin"))
client = lambda name, *words, **options: subprocess.run(
    [f"{programs}/{name}", "-h", "127.0.0.1", "-p", str(PORT), "-U", "shardline", *words], check=True, text=True, stdout=subprocess.PIPE, **options).stdout

with Cluster(1, **SMALL) as old:
    must(old.connect(), "CREATE TABLE holds (id int PRIMARY KEY, until timestamptz) WITH (ttl_expiration_expression = 'until')",
         "CREATE TABLE parts (id int PRIMARY KEY REFERENCES holds ON DELETE CASCADE)",
         f"INSERT INTO holds SELECT generate_series(1, 100), now() + interval '{'1 year' if CONTROL else '8 s'}'", "INSERT INTO parts SELECT id FROM holds")
    sections = [client("pg_dump", "--section", section) for section in ("pre-data", "data", "post-data")]
with Cluster(1, **SMALL) as cluster:
    client("psql", "-Xq", input=sections[0] + sections[1] + "SELECT pg_catalog.pg_sleep(35);\n" + sections[2])
    [(keys, orphans)] = must(cluster.connect(), """SELECT (SELECT count(*) FROM pg_constraint WHERE contype = 'f'),
                                                          (SELECT count(*) FROM parts WHERE id NOT IN (SELECT id FROM holds))""")
verdict((keys, orphans) != ("1", "0") and f"{keys} of 1 foreign keys came back, and {orphans} of 100 rows are orphans")
