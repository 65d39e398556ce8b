"""A report that is sent whole should read a snapshot, or give way, and hold up no payment. Some hold their locks for as long as they run.
CONTROL=1 sends BEGIN READ ONLY by itself first, and no COMMIT with the report."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, must, verdict

WORK = "SELECT sum(balance) FROM wallets, generate_series(1, 90000) g WHERE md5(repeat(id || ':' || g, 500)) < '1'"
REPORTS = {
    "a function with EXECUTE": "SELECT report()",
    "a report after set_config": f"SELECT set_config('app.tenant', '1', true); {WORK}",
    "a report on a few keys": f"{WORK} AND id BETWEEN 1 AND 20",
    "the same in one READ ONLY message": f"BEGIN READ ONLY; {WORK} AND id BETWEEN 1 AND 20; COMMIT",
    "a report by an index": f"{WORK} AND city = 5",
}
held, control = [], bool(os.environ.get("CONTROL"))
with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster, ThreadPoolExecutor() as pool:
    payer = cluster.connect(1)
    must(payer, "CREATE TABLE wallets (id int PRIMARY KEY, city int, balance int)", "CREATE INDEX ON wallets (city)",
         "INSERT INTO wallets SELECT g, g % 100, 0 FROM generate_series(1, 2000) g",
         f"CREATE FUNCTION report() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ DECLARE r bigint; BEGIN EXECUTE $q${WORK}$q$ INTO r; RETURN r; END $$")
    for name, report in REPORTS.items():
        analyst = cluster.connect(0)
        must(analyst, "SET statement_timeout = '5s'", *["BEGIN READ ONLY"] * control)
        running = pool.submit(analyst.run, report.removeprefix("BEGIN READ ONLY;").removesuffix("COMMIT") if control else report)
        time.sleep(1)
        began = time.time()
        must(payer, "UPDATE wallets SET balance = balance + 1 WHERE id = 5")
        waited = time.time() - began
        print(f"{name}: {waited:.2f} s; {running.result()}")
        held += [name] * (waited > 3)
        analyst.close()
verdict(held and f"a payment waited for the whole of: {', '.join(held)}")
