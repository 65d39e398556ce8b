"""Measures payments that meet on one hot row."""
import random
import re
import threading
import time
import urllib.request

from harness import PORT, must, verdict


def events(name):
    fetch = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
    pages = [fetch(f"http://127.0.0.1:{PORT + 4000 + node}/metrics").read().decode() for node in range(3)]
    return sum(int(count) for page in pages for count in re.findall(rf'shardline_events_total\{{[^}}]*"{name}"[^}}]*\}} (\d+)', page))


def measure(cluster, function):
    """Payments a second, and waits for a lock in each."""
    done, waits, end = [], events("lock_wait"), time.time() + 5

    def client(number):
        c = cluster.connect(number % 3)
        while time.time() < end:
            ids = ", ".join(f"'{random.getrandbits(128):032x}'" for _ in range(2))
            done.append(must(c, f"SELECT {function}({random.randint(1, 20000)}, {ids})"))

    clients = [threading.Thread(target=client, args=(number,)) for number in range(48)]
    [it.start() for it in clients], [it.join() for it in clients]
    return len(done) // 5, round((events("lock_wait") - waits) / len(done), 2)


def compare(cluster, usual, suspect):
    """Fails if the suspect function waits for locks and is much slower than the usual one."""
    (usual_rate, usual_waits), (rate, waits) = measure(cluster, usual), measure(cluster, suspect)
    figures = f"{rate} payments a second with {waits} waits for a lock each, against {usual_rate} and {usual_waits}"
    print(figures)
    verdict(waits > usual_waits + 0.5 and rate < 0.7 * usual_rate and figures)
