"""After pg_dump into PostgreSQL, a view that joins citext columns with USING compares them as text, and loses its row."""
import subprocess
from harness import *

with Cluster(1) as cluster, Postgres() as postgres:
    must(cluster.connect(), "CREATE EXTENSION citext", "CREATE TABLE users (name citext PRIMARY KEY CHECK (name <> 'root'))",
         "INSERT INTO users VALUES ('Ada')", "CREATE VIEW ada AS SELECT name FROM users JOIN (SELECT 'ada'::citext AS name) s USING (name)")
    where = lambda port: ["-h", "127.0.0.1", "-p", str(port), "-U", "shardline", "shardline"]
    dump = subprocess.run([f"{postgres.bin}/pg_dump", *where(cluster.port)], check=True, capture_output=True).stdout
    subprocess.run([f"{postgres.bin}/psql", "-v", "ON_ERROR_STOP=1", *where(postgres.port)], input=dump, check=True, capture_output=True)
    ask = lambda it: [must(it, "SELECT count(*) FROM ada")[0][0], it.run("INSERT INTO users VALUES ('ROOT')").code]
    before, after = ask(cluster.connect()), ask(postgres.connect())
verdict(before != after and f"the view's rows and the insert's error were {before}, and are {after} after the restore")
