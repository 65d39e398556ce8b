"""Two transfers in opposite directions. Each posts to one account (an addition, then an entry with a serial id), and then to the other.
Release 0.6 commits both. CONTROL=1: the entries take no serial id."""

import os

from harness import Cluster, must, verdict

entry = "INSERT INTO entries VALUES (0, {0})" if os.environ.get("CONTROL") else "INSERT INTO entries (account) VALUES ({0})"
POST = "UPDATE accounts SET balance = balance + {1} WHERE id = {0}; " + entry
with Cluster(3, start=["--partitions", 6]) as c:
    links = c.connect(0), c.connect(1)
    must(
        links[0],
        "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE entries (id bigserial, account int)",
        "INSERT INTO accounts VALUES (1, 100), (2, 100)",
    )
    for link, account in zip(links, (1, 2)):
        must(link, "BEGIN", POST.format(account, -5))
    for link, account in zip(links, (2, 1)):
        link.send(b"Q", (POST.format(account, 5) + "; COMMIT\0").encode())
    results = [link.collect() for link in links]
print(results)
verdict(any(it.code for it in results) and "transfers that only add to their accounts deadlock")
