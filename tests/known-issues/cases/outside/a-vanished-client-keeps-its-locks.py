"""A client's machine falls silent while its statement runs. Its session must end after about a minute."""
import ctypes
import os
import socket
import struct
import time

from harness import Cluster, must, verdict


def go_deaf(connection):
    """A socket filter that drops every packet, so nothing is acknowledged or answered."""
    drop = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    connection.socket.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", 1, ctypes.addressof(drop)))


with Cluster(1, flags=["--cores", "2"]) as c:
    gone, other = c.connect(), c.connect()
    must(gone, "SELECT pg_advisory_lock(1)")
    gone.send(b"Q", b"SELECT pg_sleep(1)\0")
    if os.environ.get("CONTROL"):
        gone.collect()
    time.sleep(0.5)
    go_deaf(gone)
    began = time.time()
    while not (is_free := must(other, "SELECT pg_try_advisory_lock(1)") == [("t",)]) and time.time() < began + 100:
        time.sleep(1)
    print(f"waited {time.time() - began:.0f} s")
    verdict(not is_free and "after 100 s of silence the session still has its advisory lock")
