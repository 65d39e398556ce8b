"""Two nodes of three are killed. On the third, a superuser other than the built-in one ends a session, and so does the session's own role.
With CONTROL=1 only one is killed."""
import time
from concurrent.futures import ThreadPoolExecutor

from _nodes import CONTROL, Nodes
from harness import must, verdict


def end(case):
    role, session, victim, pid = case
    began = time.time()
    answer = session.run(f"SELECT pg_terminate_backend({pid})")
    print(said := f"{role}, after {time.time() - began:.0f} s: {answer}"), time.sleep(1)
    return "" if victim.run("SHOW timezone").code else f"{said}. The session lives.\n"


with Nodes("db") as c:
    must(c.connect(), "CREATE ROLE ops LOGIN SUPERUSER PASSWORD 'x'", "CREATE ROLE app LOGIN PASSWORD 'x'")
    cases = []
    for role in ["shardline", "ops", "app"]:
        session, victim = (c.connect(0, it, password="x", timeout=90) for it in (role, "app"))
        cases.append((role, session, victim, must(victim, "SELECT pg_backend_pid()")[0][0]))
    c.kill(*[1] if CONTROL else [1, 2]), time.sleep(5)
    verdict("".join(ThreadPoolExecutor().map(end, cases)))
