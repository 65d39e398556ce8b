"""Proxies delay each path between three nodes by 300 ms in short spells, with no loss and no limit on the rate. One disk after another is emptied.
The nodes should not blame their rebuilds for the delay. With CONTROL=1 there is none."""
import contextlib
import os
import queue
import random
import re
import shutil
import socket
import threading
import time

from _machines import Machines
from harness import PORT, must, verdict

DELAY = 0 if os.environ.get("CONTROL") else 0.3
is_delayed = threading.Event()


def spawn(work, *words):
    threading.Thread(target=work, args=words, daemon=True).start()


def jitter():
    while True:
        is_delayed.set()
        time.sleep(random.uniform(0.4, 1.2))
        is_delayed.clear()
        time.sleep(random.uniform(2, 3.5))


def deliver(due, sink):
    with contextlib.suppress(OSError):
        while item := due.get():
            time.sleep(max(0, item[0] - time.time()))
            sink.sendall(item[1])
        sink.shutdown(socket.SHUT_RDWR)


def carry(source, sink):
    spawn(deliver, due := queue.Queue(), sink)
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            due.put((time.time() + DELAY * is_delayed.is_set(), data))
    due.put(None)


def proxy(node):
    listener = socket.create_server(("127.0.0.1", PORT + 2000 + node))
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", PORT + 2005 + node))
        except OSError:
            near.close()
            continue
        spawn(carry, near, far)
        spawn(carry, far, near)


def addresses(node):
    return {"peer_listen": f"127.0.0.1:{PORT + 2005 + node}", "advertise_peer": f"127.0.0.1:{PORT + 2000 + node}"}


for node in range(3):
    spawn(proxy, node)
with Machines(3, own=addresses, cores=1) as m:
    must(m.connect(0), "CREATE TABLE t AS SELECT i, repeat(md5(i::text), 10) FROM generate_series(1, 100000) i")
    spawn(jitter)
    took, end = [], time.time() + 80
    while time.time() < end:
        m.kill(node := len(took) % 3)
        shutil.rmtree(m.dir(node))
        m.start(node)
        began = time.time()
        m.control("wait", timeout=100)
        took.append(round(time.time() - began))
    rates = [int(it) for node in range(3) for it in re.findall(r"so they slow down bytes_per_second=(\d+)", m.log(node))]
verdict(rates and f"rebuilds were slowed {len(rates)} times, down to {min(rates)} bytes a second, and took {took} s")
