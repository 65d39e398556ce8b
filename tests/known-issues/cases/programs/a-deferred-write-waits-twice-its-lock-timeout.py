"""A transfer's credit goes to a locked row of another partition. With lock_timeout = 2 s it fails after 4 s.
CONTROL=1 sends the credit alone, so that it is not deferred."""
import os
import time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    holder, payer = cluster.connect(0), cluster.connect(1)
    must(holder, "CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100), (2, 100)",
         "BEGIN", "SELECT * FROM accounts WHERE id = 2 FOR UPDATE")
    must(payer, "SET lock_timeout = '2s'")
    debit = "" if os.environ.get("CONTROL") else "UPDATE accounts SET balance = balance - 5 WHERE id = 1 RETURNING balance;"
    began = time.time()
    result = payer.run(debit + "UPDATE accounts SET balance = balance + 5 WHERE id = 2")
    waited = time.time() - began
verdict((result.code != "55P03" or waited > 3) and f"{result.code} came after {waited:.1f} s of waiting for one row, with a limit of 2 s")
