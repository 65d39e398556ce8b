"""A role without rights should not be able to hold up moves.

Seen: it keeps a read-only block busy, and begins another when that is ended. A drain, which takes a moment otherwise, takes over 10 s.
"""
import threading
from harness import *

with Cluster(4, start=["--partitions", 8]) as c:
    must(c.connect(), "CREATE ROLE nobody")
    nobody, done = c.connect(), threading.Event()
    must(nobody, "SET SESSION AUTHORIZATION nobody")

    def chat():
        while not done.is_set():
            nobody.run("BEGIN READ ONLY DEFERRABLE")
            while not nobody.run("SELECT 1").code and not done.wait(0.5):
                pass
            nobody.run("ROLLBACK")

    threading.Thread(target=chat, daemon=True).start()
    time.sleep(1)
    began = time.time()
    c.control("drain", "--node", 1)
    took = time.time() - began
    done.set()
verdict(took > 8 and f"the drain took {took:.0f} s")
