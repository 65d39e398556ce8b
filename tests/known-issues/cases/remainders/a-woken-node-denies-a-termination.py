"""pg_terminate_backend ends a session on a node that has slept through a REVOKE, and says that there was none. CONTROL=1 leaves the pause out."""
import os
import signal
import time

from harness import Cluster, must, verdict

PASSWORD, wrong = "pw-pw-pw-12345", 0
with Cluster(3, flags=["--cores", 1]) as cluster:
    must(cluster.connect(), *(f"CREATE USER {it} PASSWORD '{PASSWORD}'" for it in "uv"))
    for node, user in [(node, user) for node in (1, 2, 0) for user in "vuv"]:
        cluster.control("wait")
        admin = cluster.connect((node + 1) % 3)
        must(admin, "GRANT u TO v")
        caller, target = (cluster.connect(node, it, password=PASSWORD) for it in (user, "u"))
        must(caller, "SET ROLE u")
        pid = must(target, "SELECT pg_backend_pid()")[0][0]
        if not os.environ.get("CONTROL"):
            cluster.signal(node, signal.SIGSTOP)
        must(admin, "REVOKE u FROM v")
        caller.send(b"Q", f"SELECT pg_terminate_backend({pid})\0".encode())
        time.sleep(1)
        cluster.signal(node, signal.SIGCONT)
        answer = caller.collect()
        time.sleep(0.5)
        has_ended = bool(target.run("SELECT 1").code)
        print(node, user, answer, has_ended)
        wrong += has_ended and answer.rows == [("f",)]
verdict(wrong and f"{wrong} of 9 calls ended their session and answered false")
