"""Promised: only "the last second before both losses" may go unseen.

Of ten machines, a partition's arbiter and all six of its onlookers stop. Its replicas go on with the tenth as their witness, and snapshots of
their whole disks then put them back. The tenth stays off. Seen: old rows are served.
"""
import json
import urllib.request

from harness import *


def node_id(node):
    hashed = 0xCBF29CE484222325
    for byte in f"node-{node}".encode():
        hashed = (hashed ^ byte) * 0x100000001B3 % 2**64
    return hashed


def copies(node):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(direct.open(f"http://127.0.0.1:{PORT + 4000 + node}/admin/status"))["copies"]


with Cluster(10, start=["--partitions", 1], flags=["--no-splits"]) as c:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'old')")
    assert c.control("wait").returncode == 0
    placement = next(it["placement"] for node in range(10) for it in copies(node) if it["state"] == "primary")
    by_id = {node_id(node): node for node in range(10)}
    primary, backup, arbiter = (by_id[placement[role]] for role in ("primary", "backup", "arbiter"))
    others = [node for node in range(10) if node not in (primary, backup, arbiter)]
    *onlookers, witness = sorted(others, key=lambda node: (node_id(node) - node_id(primary)) % 2**64)

    for node in (primary, backup):
        c.signal(node, signal.SIGSTOP)
    c.kill(arbiter, *onlookers)
    old = shutil.copytree(c.dir, c.scratch / "old")
    for node in (primary, backup):
        c.signal(node, signal.SIGCONT)
    must(c.connect(primary), "UPDATE t SET v = 'new'")
    time.sleep(8)
    c.kill(primary, backup, witness)
    for node in (primary, backup):
        log = c.dir / f"node-{node}/log"
        for file in log.iterdir():
            file.unlink()
        shutil.copytree(old / f"node-{node}/log", log, dirs_exist_ok=True)
    for node in (primary, backup, arbiter, *onlookers):
        c.control("restart", "--node", node)
    time.sleep(5)
    found = c.connect(primary, timeout=15).run("SELECT v FROM t")
    verdict(found.rows == [("old",)] and "the acknowledged 'new' is served as 'old'")
