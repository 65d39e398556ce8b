"""250 clients write 40 kB at a time, and outrun a store that takes 330 kB a second for each request, and never fails.
Once a node has dropped a backlog, or after 90 s, another of the three is killed. With NO_KILL=1 none is.
With CONTROL=1 the store is fast."""
import os
import threading
import time
import urllib.request

from _links import Links, keys
from _nodes import CONTROL, Nodes, do
from _s3 import PLACE
from harness import must, verdict

PAD, done = " || ".join(["md5(random()::text)"] * 32), threading.Event()


def write(n):
    client = c.connect(n % 2 * 2, timeout=100)
    while not done.wait(1.5):
        client.run(f"UPDATE notes SET pad = {PAD} WHERE id IN {tuple(range(n * 40, n * 40 + 40))}")


def dropped(node):
    lines = urllib.request.urlopen(f"http://{c.http(node)}/metrics").read().decode().splitlines()
    return [it.split()[-1] for it in lines if "backlog_dropped" in it and it[0] != "#"]


def status(*words):
    return [it[:110] for it in c.control("status")[1].splitlines() if any(word in it for word in words)]


with Links() as s3, Nodes("db", memory="256MiB", env=keys("db")) as c:
    must(c.connect(), "CREATE TABLE notes (id int PRIMARY KEY, pad text)", "INSERT INTO notes SELECT generate_series(0, 9999)")
    do("backup", c.sql(), "--to", PLACE, "--continuous")
    s3.faults = {f"db{n}": 330_000 for n in range(3) if not CONTROL}
    [threading.Thread(target=write, args=[n], daemon=True).start() for n in range(250)]
    end = time.time() + 90
    while not any(drops := [dropped(n) for n in range(3)]) and time.time() < end:
        time.sleep(3)
    print("dropped:", drops, "errors of the store:", status("could not"))
    "NO_KILL" in os.environ or c.kill(2 if drops[1] else 1)
    time.sleep(5), done.set(), s3.faults.clear(), time.sleep(12 if CONTROL else 45)
    print(status("behind")), verdict(" ".join(status("gap")))
