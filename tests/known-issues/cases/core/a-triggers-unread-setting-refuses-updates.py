"""A BEFORE trigger sets a setting that nothing reads. The table's policy reads another one, through a helper that takes its name.

An update of one row must succeed, as in PostgreSQL. CONTROL=1 has the policy call current_setting itself.
"""

import os

from harness import Cluster, must, verdict

TENANT = "current_setting('app.tenant')" if os.environ.get("CONTROL") else "setting('app.tenant')"
with Cluster(1, ["--partitions", 4], ["--cores", 1]) as cluster:
    client = cluster.connect()
    must(
        client,
        "CREATE TABLE wallets (id int PRIMARY KEY, tenant text, balance int); INSERT INTO wallets VALUES (1, 'a', 100)",
        "CREATE FUNCTION setting(name text) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN current_setting(name, true); END'",
        "CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('audit.dirty', 'y', true); RETURN NEW; END$$",
        "CREATE TRIGGER mark BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION mark()",
        f"ALTER TABLE wallets ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON wallets USING (tenant = {TENANT})",
        "CREATE ROLE app; GRANT ALL ON wallets TO app",
        "SET ROLE app; SET app.tenant = 'a'",
    )
    result = client.run("UPDATE wallets SET balance = balance - 1 WHERE id = 1")
    verdict(result.tag != "UPDATE 1" and str(result))
