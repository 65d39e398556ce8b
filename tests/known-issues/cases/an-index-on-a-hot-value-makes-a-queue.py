"""An index should not hold up the payments that write its table (promise 54).

Seen: where the indexed value comes from a hot row, the payments no longer commit at that row, and queue for its lock.
"""
from harness import *
from concurrent.futures import ThreadPoolExecutor
import re, urllib.request

NODES, PAYERS, EACH = 3, 10, 60
PAY = "WITH paid AS (UPDATE account SET version = version + 1 WHERE id = 1 RETURNING version) INSERT INTO payment SELECT {}, version FROM paid"

with Cluster(NODES, start=["--partitions", 64]) as c:
    def commits_at_the_row():
        pages = (urllib.request.urlopen(f"http://127.0.0.1:{c.port + 4000 + node}/metrics").read().decode() for node in range(NODES))
        return sum(int(count) for page in pages for count in re.findall(r'event="commit_by_last_agent"\} (\d+)', page))

    def pay(payer):
        must(c.connect(payer % NODES), *(PAY.format(payer * EACH + turn) for turn in range(EACH)))

    def load(first):
        before, began = commits_at_the_row(), time.time()
        with ThreadPoolExecutor(PAYERS) as pool:
            list(pool.map(pay, range(first, first + PAYERS)))
        return commits_at_the_row() - before, time.time() - began

    admin = c.connect()
    must(admin, "CREATE TABLE account (id int PRIMARY KEY, version int)", "INSERT INTO account VALUES (1, 0)",
         "CREATE TABLE payment (request int PRIMARY KEY, version int)")
    without, took_without = load(0)
    must(admin, "CREATE INDEX ON payment (version)")
    beside, took_beside = load(PAYERS)
verdict(2 * beside < without and f"{beside} of {PAYERS * EACH} payments committed at the hot row, in {took_beside:.1f} s; "
        f"without the index {without} did, in {took_without:.1f} s")
