"""Four nodes, with a proxy that can delay what one of them sends to another."""
import contextlib
import queue
import re
import socket
import threading
import time

from _machines import Machines
from harness import PORT, must

NODES, delays = 4, {}


def carry(source, sink, link, is_call):
    due = queue.Queue()

    def deliver():
        with contextlib.suppress(OSError):
            while item := due.get():
                time.sleep(max(0, item[0] - time.time()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=deliver, daemon=True).start()
    ports = "|".join(str(PORT + 2000 + node) for node in range(NODES))
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            # The first peer address that a caller sends is its own.
            if is_call and link[0] is None and (caller := re.search(f":({ports})".encode(), data)):
                link[0] = int(caller[1]) - PORT - 2000
            due.put((time.time() + delays.get(tuple(link if is_call else link[::-1]), 0), data))
    due.put(None)


def proxy(node):
    listener = socket.create_server(("127.0.0.1", PORT + 2000 + node))
    while True:
        near, link = listener.accept()[0], [None, node]
        try:
            far = socket.create_connection(("127.0.0.1", PORT + 2005 + node))
        except OSError:
            near.close()
            continue
        for ends in ((near, far, link, True), (far, near, link, False)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=ends, daemon=True).start()


@contextlib.contextmanager
def cluster():
    """Gives the nodes, one for changes, one that is to hear late, and ids whose rows are there."""
    for node in range(NODES):
        threading.Thread(target=proxy, args=[node], daemon=True).start()
    own = lambda node: {"peer_listen": f"127.0.0.1:{PORT + 2005 + node}", "advertise_peer": f"127.0.0.1:{PORT + 2000 + node}"}
    with Machines(NODES, partitions=8, own=own, cores=1) as m:
        m.must("wait")
        admin = m.connect(0)
        (system,) = must(admin, "SELECT primary_node, backup_node FROM shardline_partitions WHERE partition = 0")
        pairs = must(admin, "SELECT primary_node, backup_node FROM shardline_partitions")
        choices = [(a, b) for a in range(NODES) for b in range(NODES) if a != b and f"n{b}" not in system]
        changer, late = min(choices, key=lambda it: 2 * pairs.count((f"n{it[1]}", f"n{it[0]}")) + 3 * pairs.count((f"n{it[0]}", f"n{it[1]}")) + (f"n{it[0]}" == system[0]))
        ids = must(admin, f"""SELECT id FROM generate_series(1, 400) id JOIN shardline_partitions ON partition = shardline_share(id, 8)
            WHERE primary_node = 'n{late}' AND backup_node <> 'n{changer}' ORDER BY id""")
        yield m, changer, late, [int(id) for (id,) in ids]
