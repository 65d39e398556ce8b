"""A block catches "role does not exist" from SET ROLE, and then commits after the transaction that has made the role.

CONTROL=1 meets the missing role in a cast to regrole instead.
"""

import os

from harness import Cluster, must, verdict

look = "PERFORM 'tenant'::text::regrole" if os.environ.get("CONTROL") else "SET LOCAL ROLE tenant; RESET ROLE"
turn = "UPDATE turns SET n = n + 1 WHERE id = 1 RETURNING n"
with Cluster(3) as cluster:
    block, admin = cluster.connect(0), cluster.connect(1)
    must(
        admin,
        "CREATE TABLE turns (id int PRIMARY KEY, n int)",
        "INSERT INTO turns VALUES (1, 0)",
        f"CREATE FUNCTION look() RETURNS text LANGUAGE plpgsql AS $$BEGIN {look}; RETURN 'there'; EXCEPTION WHEN OTHERS THEN RETURN 'missing'; END$$",
    )
    saw = must(block, "BEGIN", "SELECT look()")
    must(admin, f"CREATE ROLE tenant; {turn}")
    took, ended = block.run(turn), block.run("COMMIT")
verdict(
    ended.tag == "COMMIT"
    and saw == [("missing",)]
    and took.rows == [("2",)]
    and "the block found no such role, yet took its turn after the role's maker"
)
