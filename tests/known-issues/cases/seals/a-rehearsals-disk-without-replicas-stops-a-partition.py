"""db3 is emptied late in a rehearsal, joins it, and holds no replica. That disk then starts in the real cluster.
db1 restarts just before, unless DOWN=0. DRAIN=1 drains db3 in the rehearsal. With CONTROL=1 db3 keeps its real disk."""
import os
import shutil
import time

from _by_hand import CONTROL, Nodes
from harness import must, verdict
from wire import Connection

setting = lambda name, default: int(os.environ.get(name, default))


def snapshot(name):
    [shutil.copytree(c.dir(n) / "log", c.scratch / f"{name}{n}") for n in everyone]


def put_back(name, node):
    """As `Cluster.put_back_snapshot` in harness.py."""
    log = c.dir(node) / "log"
    [it.unlink() for it in log.iterdir()]
    shutil.copytree(c.scratch / f"{name}{node}", log, dirs_exist_ok=True)
    body, crc = (log / "manifest").read_bytes()[:-4], 0xFFFFFFFF
    ends = [at + 1 for at in range(18, len(body)) if body[at] < 128]
    for byte in (body := body[:ends[3 + body[ends[2]]]]):
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    (log / "manifest").write_bytes(body + (crc ^ 0xFFFFFFFF).to_bytes(4, "little"))


def ask(node, sql):
    try:
        return Connection(c.port + node, "shardline", "shardline", timeout=1.5).run(sql).rows
    except OSError:
        return None


def restart(nodes):
    c.kill(*everyone), [c.start(n) for n in nodes], time.sleep(1)


with Nodes("db", 4, partitions=setting("PARTITIONS", 1)) as c:
    everyone, down = range(4), [1] * setting("DOWN", 1)
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t SELECT generate_series(1, 50), 'old'")
    time.sleep(1.5), c.kill(*everyone), snapshot("base")
    for _ in range(setting("TURNS", 7)):
        restart(everyone), must(c.connect(), "UPDATE t SET v = 'rehearsed'")
    c.kill(3), [it.unlink() for it in (c.dir(3) / "log").iterdir()], c.start(3), time.sleep(1.5), c.control("wait")
    if setting("DRAIN", 0):
        c.control("drain", "--node", "db3"), time.sleep(1)
    c.kill(*everyone), snapshot("rehearsal"), [put_back("base", n) for n in everyone]
    restart(everyone), must(c.connect(), "UPDATE t SET v = 'real'"), time.sleep(1)
    c.kill(3, *down), CONTROL or put_back("rehearsal", 3)
    [c.start(n) for n in down], time.sleep(0.7), c.start(3), time.sleep(3)
    seen, ended = ask(0, "SELECT v, count(*) FROM t GROUP BY v"), c.running[3].poll()
    c.kill(3), shutil.rmtree(c.dir(3)), restart(everyone), c.control("wait", "--timeout", 8)
    last = ask(0, "SELECT v, count(*) FROM t GROUP BY v")
    [(c.dir(n) / "log/unwitnessed").unlink(missing_ok=True) for n in everyone], c.control("wait", "--timeout", 8)
    print("once every disk is vouched for:", ask(0, "SELECT v, count(*) FROM t GROUP BY v"))
    verdict(last != [("real", "50")] and f"db3's exit: {ended}. Rows served: {seen}. With db3 emptied and all restarted: {last}")
