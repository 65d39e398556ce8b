"""What applications ask of psycopg 3, beyond the example."""

import datetime as dt
import sys
import threading
import uuid
from decimal import Decimal

import psycopg
from psycopg import errors

URL = f"postgresql://shardline@{sys.argv[1]}/shardline"
VALUES = {
    "smallint": -7,
    "int": 70_000,
    "bigint": 2**62,
    "numeric(30, 4)": Decimal("-12345678901234567890.1200"),
    "float8": 0.1,
    "boolean": True,
    "text": "naïve 'quotes' \\ and\ttabs",
    "varchar(8)": "short",
    "char(3)": "EUR",
    "bytea": bytes(range(256)),
    "uuid": uuid.UUID(int=2**100),
    "date": dt.date(1999, 12, 31),
    "timestamp": dt.datetime(2030, 1, 2, 3, 4, 5, 6),
    "timestamptz": dt.datetime(2030, 1, 2, 3, 4, 5, tzinfo=dt.timezone.utc),
    "interval": dt.timedelta(days=2, microseconds=3),
}


def refused(error, action):
    try:
        action()
    except error as caught:
        return caught
    raise AssertionError(f"expected {error.__name__}")


def every_type_comes_back(db):
    columns = ", ".join(f"c{n} {name}" for n, name in enumerate(VALUES))
    row = tuple(VALUES.values())
    db.execute(f"CREATE TABLE kinds ({columns})")
    for mark in ["%s", "%t", "%b"]:
        db.execute(f"INSERT INTO kinds VALUES ({', '.join([mark] * len(row))})", row)
    with db.cursor().copy("COPY kinds FROM STDIN") as copy:
        copy.write_row(row)
    for binary in [False, True]:
        assert db.execute("SELECT * FROM kinds", binary=binary).fetchall() == [row] * 4
    db.execute("DROP TABLE kinds")


def batches_are_atomic(db):
    insert = "INSERT INTO items VALUES (%s, %s)"
    db.cursor().executemany(insert, [(n, f"item {n}") for n in range(5000)])
    rows = [(-1, "new"), (1, "again"), (-2, "skipped")]
    error = refused(errors.UniqueViolation, lambda: db.cursor().executemany(insert, rows))
    assert error.diag.constraint_name == "items_pkey"
    assert db.execute("SELECT count(*), min(id) FROM items").fetchone() == (5000, 0)


def blocks_nest(db):
    with db.transaction():
        db.execute("DELETE FROM items WHERE id = ANY(%s)", [[1, 2]])
        with db.transaction(force_rollback=True):
            db.execute("DELETE FROM items WHERE id = 3")
    for _ in range(7):  # It is prepared at the fifth.
        found = db.execute("SELECT id FROM items WHERE id < %s ORDER BY id", [5]).fetchall()
        assert found == [(0,), (3,), (4,)]


def an_endless_statement_can_be_canceled(db):
    done = threading.Event()

    def insist():
        while not done.wait(0.1):
            db.cancel()

    thread = threading.Thread(target=insist)
    thread.start()
    refused(errors.QueryCanceled, lambda: db.execute("DO $$ BEGIN LOOP END LOOP; END $$"))
    done.set()
    thread.join()


with psycopg.connect(URL, autocommit=True, target_session_attrs="read-write") as db:
    db.execute("CREATE TABLE items (id int PRIMARY KEY, name text)")
    every_type_comes_back(db)
    batches_are_atomic(db)
    blocks_nest(db)
    an_endless_statement_can_be_canceled(db)
    db.execute("DROP TABLE items")
