"""An upsert names a partial unique index whose condition has a month-first date. It works on 0.3 and on PostgreSQL,
and must go on working after the upgrade. CONTROL=1 writes the date as ISO does."""
from _releases import CONTROL, NEW, OldCluster
from harness import must, verdict

OPEN = "valid_to = '9999-12-31'" if CONTROL else "valid_to = '12/31/9999'"
UPSERT = f"INSERT INTO prices (sku, cents) VALUES (1, 100) ON CONFLICT (sku) WHERE {OPEN} DO UPDATE SET cents = prices.cents + 1 RETURNING cents"

with OldCluster(1, start=["--partitions", 2]) as cluster:
    before = must(
        cluster.connect(),
        "CREATE TABLE prices (id serial PRIMARY KEY, sku int, cents int, valid_to date DEFAULT '9999-12-31')",
        f"CREATE UNIQUE INDEX ON prices (sku) WHERE {OPEN}",
        UPSERT,
        UPSERT,
    )
    assert before == [("101",)]
    cluster.all_at_once()
    cluster.by(NEW, "finalize")
    after = cluster.connect().run(UPSERT)
verdict(after.rows != [("102",)] and f"the upsert worked on 0.3, and now gives {after}")
