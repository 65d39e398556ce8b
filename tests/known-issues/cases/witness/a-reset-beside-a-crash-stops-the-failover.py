"""n0 is killed, and the one connection between n1 and n2 is reset once, 0.2 s before. They reconnect at once. The two must serve.
CONTROL=1 resets it 2 s before. AFTER=1 pauses n0 for good, and resets it just after."""
import contextlib
import os
import re
import signal
import socket
import threading
import time

from _machines import Machines
from harness import PORT, must, verdict

links = []


def pump(source, sink, to):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            # The first peer address that a caller sends is its own.
            if to and (caller := re.search(rf":({PORT + 2000}|{PORT + 2001}|{PORT + 2002})".encode(), data)):
                if int(caller[1]) != PORT + 2000:
                    links.append((source, sink))
                to = 0
            sink.sendall(data)
    close(source, sink)


def close(*ends):
    for end in ends:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def proxy(node):
    listener = socket.create_server(("127.0.0.1", PORT + 2000 + node))
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", PORT + 2005 + node))
        except OSError:
            near.close()
            continue
        for ends in ((near, far, node), (far, near, 0)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=ends, daemon=True).start()


def reset():
    assert links
    for ends in links:
        close(*ends)


for node in range(3):
    threading.Thread(target=proxy, args=[node], daemon=True).start()
own = lambda node: {"peer_listen": f"127.0.0.1:{PORT + 2005 + node}", "advertise_peer": f"127.0.0.1:{PORT + 2000 + node}"}
with Machines(3, partitions=12, own=own, cores=1) as m:
    client = m.connect(1, timeout=15)
    must(client, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    m.must("wait")
    time.sleep(2)
    if os.environ.get("AFTER"):
        m.signal(0, signal.SIGSTOP)
        time.sleep(0.03)
        reset()
    else:
        reset()
        time.sleep(2 if os.environ.get("CONTROL") else 0.2)
        m.kill(0)
    began = time.time()
    found = client.run("SELECT count(*) FROM t")
    took = time.time() - began
    print(found, f"after {took:.1f} s")
    if found.code:
        m.kill(0)
        print("forget:", m.control("forget", "--node", "n0", timeout=5).returncode, m.connect(1, timeout=6).run("SELECT count(*) FROM t"))
verdict(found.code and f"two of three nodes are up and connected, and did not fail over in {took:.0f} s")
