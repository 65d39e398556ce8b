"""A primary is killed just as a DELETE … RETURNING of 12 MB commits. Its client, on another node, must still get the rows."""
import os

from harness import Cluster, must, verdict

WIDTH, problem = 400 if os.environ.get("CONTROL") else 12000, None


def hash_of(key):
    """XXH3 of a small integer, as docs/clients.md describes."""
    h = key << 32 ^ 0x1CAD21F72C81017C ^ 0xDB979083E96DD4DE
    h = (h ^ (h << 49 | h >> 15) ^ (h << 24 | h >> 40)) * 0x9FB21C651E98DF25 % 2**64
    h = (h ^ (h >> 35) + 8) * 0x9FB21C651E98DF25 % 2**64
    return h ^ h >> 28


with Cluster(3, flags=["--cores", "1"]) as cluster:
    db = cluster.connect(0)
    must(db, "CREATE TABLE outbox (batch int, id int, body text, PRIMARY KEY (batch, id))")
    for _ in range(6):
        led = must(db, "SELECT partition, modulus FROM shardline_partitions WHERE primary_node = 'node-1'")
        batch = next(key for key in range(999) if any(hash_of(key) % int(modulus) == int(partition) for partition, modulus in led))
        must(db, f"INSERT INTO outbox SELECT {batch}, i, repeat('x', {WIDTH}) FROM generate_series(1, 1000) i")
        watcher = cluster.connect(1)
        db.send(b"Q", f"DELETE FROM outbox WHERE batch = {batch} RETURNING id, body\0".encode())
        while must(watcher, f"SELECT id FROM outbox WHERE batch = {batch} AND id = 1"):
            pass
        cluster.kill(1)
        if len((result := db.collect()).rows) != 1000:
            problem = f"one other node was killed, and the client got {result}; the outbox has {must(db, 'SELECT count(*) FROM outbox')[0][0]} of its 1000 rows"
            break
        assert not cluster.control("restart", "--node", 1).returncode and not cluster.control("wait", "--timeout", 30).returncode
verdict(problem)
