"""A cluster starts from snapshots of its disks, and for a few seconds S3 answers 503 for one manifest. It must still store nothing."""
import os
import shutil
import socket
import subprocess
import time

from _s3 import PLACE, Store, cluster, error, instant, need, tool, within
from harness import BINARY, PORT, must, verdict


def put_back(directory):
    """As a snapshot of the whole disk would: nothing is left to tell that the files are copies."""
    place = (directory / "place").read_bytes()
    for file in (directory / "log").iterdir():
        file.unlink()
    shutil.copytree(directory / "snapshot", directory / "log", dirs_exist_ok=True)
    # The node adopts the files as it opens them, and then cannot listen.
    with socket.create_server(("127.0.0.1", PORT + 2010)):
        node = subprocess.Popen([BINARY, "node", "--dir", directory, "--port", str(PORT + 10), "--cores", "1"], stderr=subprocess.PIPE, text=True)
        next(line for line in node.stderr if "replayed" in line or "listen" in line)
        node.kill(), node.wait()
    (directory / "place").write_bytes(place)


with Store() as s3, cluster(3) as c:
    directories, manifests = list(c.dir.glob("node-*")), lambda: {key for key in list(s3.objects) if key.startswith("manifests/")}
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)")
    need("backup", c, "--to", PLACE, "--continuous")
    c.control("stop")
    for it in directories:
        shutil.copytree(it / "log", it / "snapshot")
    earlier = manifests()
    c.control("start")
    must(c.connect(), "INSERT INTO t SELECT generate_series(1, 1000)")
    after = instant()
    check = lambda: tool("restore", None, "--from", PLACE, "--check", "--as-of", after)
    assert within(15, lambda: check()[0])
    c.control("stop")

    for it in directories:
        put_back(it)
    originals, unlucky = manifests(), min(manifests() - earlier)
    if not os.environ.get("CONTROL"):
        s3.hook = lambda method, key, _: method == "GET" and key == unlucky and error(503, "SlowDown")
    c.control("start")
    time.sleep(4)
    s3.hook = lambda *_: None
    must(c.connect(), "INSERT INTO t VALUES (-1)")
    time.sleep(6)
    whole, said = check()
    print(f"the clone has stored {len(manifests() - originals)} volumes")
    verdict(not whole and f"the original's commits can no longer be restored: {said}")
