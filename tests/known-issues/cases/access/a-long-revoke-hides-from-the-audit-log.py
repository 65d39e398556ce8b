"""A table's owner ends its auditing and lets another role read it, in statements of over 4 KiB.
The audit log must still say which table and which roles those were."""
import json
import os

from _audit import audit_lines
from harness import Cluster, must, verdict

rights = ", ".join(["SELECT"] * (1 if os.environ.get("CONTROL") else 600))

with Cluster(1, flags=["--cores", 1, "--audit-log"], memory="256MiB") as cluster:
    must(cluster.connect(), "CREATE ROLE shardline_audit", "CREATE USER app PASSWORD 'x'", "CREATE USER outsider PASSWORD 'x'",
         "CREATE TABLE cards (id int PRIMARY KEY)", "INSERT INTO cards VALUES (1)", "ALTER TABLE cards OWNER TO app",
         "GRANT SELECT ON cards TO shardline_audit")
    app, outsider = (cluster.connect(user=user, password="x") for user in ("app", "outsider"))
    before = audit_lines(cluster)
    app.run(f"REVOKE {rights} ON cards FROM shardline_audit")
    app.run(f"GRANT {rights} ON cards TO outsider")
    rows = outsider.run("SELECT * FROM cards").rows
    new = [line for line in audit_lines(cluster) if line not in before]
    missing = [name for name in ("cards", "shardline_audit", "outsider") if name not in json.dumps(new)]
    verdict(rows and missing and f"an audited table was unaudited, granted and read, and the {len(new)} new lines do not name {missing}")
