"""A block adds to an account, draws an id, and takes its entry's place from a second row, by key.

In PostgreSQL the addition keeps other such blocks out, so the latest entry has the highest id. An escrow lock does not.
"""

import threading

from _both import check
from harness import must

BEGIN = ("BEGIN", "UPDATE accounts SET posts = posts + 1 WHERE id = 1", "SELECT nextval('ids')")
END = ("WITH h AS (UPDATE heads SET place = place + 1 WHERE id = 1 RETURNING place) INSERT INTO entries SELECT currval('ids'), place FROM h", "COMMIT")


def scenario(server):
    first, second = server.connect(0), server.connect(1)
    must(
        first,
        "CREATE TABLE accounts (id int PRIMARY KEY, posts int); INSERT INTO accounts VALUES (1, 0)",
        "CREATE TABLE entries (id int PRIMARY KEY, place int); INSERT INTO entries VALUES (0, 0)",
        "CREATE SEQUENCE ids; CREATE TABLE heads (id int PRIMARY KEY, place int); INSERT INTO heads VALUES (1, 0)",
        *BEGIN,
    )
    other = threading.Thread(target=must, args=(second, *BEGIN, *END))
    other.start()
    other.join(2)
    must(first, *END)
    other.join()
    places = [place for (place,) in must(first, "SELECT place FROM entries ORDER BY id")]
    return f"by id, the places are {places}" if places != ["0", "1", "2"] else ""


check(scenario)
