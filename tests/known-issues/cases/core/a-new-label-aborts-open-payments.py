"""`ALTER TYPE ... ADD VALUE` fails every open block on a table that has a column of that type, though none of them touches the column.

CONTROL=1 adds the label to another type. Release 0.6 passes.
"""

import os

from harness import Cluster, must, verdict

with Cluster(3) as cluster:
    admin = cluster.connect()
    must(
        admin,
        "CREATE TYPE kind AS ENUM ('adult', 'child')",
        "CREATE TYPE other AS ENUM ()",
        "CREATE TABLE cards (id int PRIMARY KEY, balance int, kind kind)",
        "INSERT INTO cards SELECT g, 100, 'adult' FROM generate_series(0, 9) g",
    )
    payers = [cluster.connect(it % 3) for it in range(10)]
    for card, payer in enumerate(payers):
        must(payer, "BEGIN", f"UPDATE cards SET balance = balance - 1 WHERE id = {card}")
    must(admin, f"ALTER TYPE {'other' if os.environ.get('CONTROL') else 'kind'} ADD VALUE 'senior'")
    failed = [it for it in (payer.run("COMMIT") for payer in payers) if it.code]
verdict(failed and f"{len(failed)} of 10 payments failed: {failed[0]}")
