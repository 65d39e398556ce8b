"""PGMQ, a queue that is written in SQL: concurrent readers get each message once."""

from concurrent.futures import ThreadPoolExecutor
from importlib.resources import files

import psycopg

MESSAGES = 200


def read(_):
    got = []
    with psycopg.connect(autocommit=True) as connection:
        while connection.execute("SELECT queue_length > 0 FROM pgmq.metrics('work')").fetchone()[0]:
            for key, number in connection.execute("SELECT msg_id, message FROM pgmq.read('work', 600, 3)").fetchall():
                got.append(number)
                assert connection.execute("SELECT pgmq.archive('work', %s::bigint)", [key]).fetchone()[0]
    return got


with psycopg.connect(autocommit=True) as db:
    db.execute(files("pgmq").joinpath("sql/pgmq.sql").read_text())
    db.execute("SELECT pgmq.create('work')")
    db.execute(f"SELECT pgmq.send_batch('work', ARRAY(SELECT to_jsonb(n) FROM generate_series(1, {MESSAGES}) n))")
    with ThreadPoolExecutor(4) as pool:
        assert sorted(sum(pool.map(read, range(4)), [])) == list(range(1, MESSAGES + 1))
    assert db.execute("SELECT count(*) FROM pgmq.a_work").fetchone() == (MESSAGES,)
    db.execute("SELECT pgmq.send('work', '7')")
    assert db.execute("SELECT message FROM pgmq.pop('work')").fetchall() == [(7,)]
    db.execute("SELECT pgmq.drop_queue('work')")
