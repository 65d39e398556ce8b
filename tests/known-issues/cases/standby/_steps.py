"""Runs a history of a standby of three. Its original has 200 rows in t by the end, and 10 MB in notes."""
import threading
import time

from _links import Links, keys
from _nodes import Nodes
from _s3 import PLACE
from _standby import follow, make_gap, rows
from harness import PORT, must, verdict

PAD = " || ".join(["md5(random()::text)"] * 32)


class Faulty(Links):
    """With the fault "large", a connection breaks rather than carry an answer of over 16 kB."""

    def answer(self, *request):
        reply = super().answer(*request)
        if self.faults.get(self.asker.name) == "large" and len(reply[1]) > 16384:
            raise ConnectionError
        return reply


def play(history, wanted="200"):
    with Faulty() as s3, Nodes("db", 1) as c, Nodes("far", 3, PORT + 5, memory="256MiB", env=keys("far")) as far:
        must(c.connect(), "CREATE TABLE notes (id int PRIMARY KEY, pad text)", f"INSERT INTO notes SELECT i, {PAD} FROM generate_series(1, 10000) i")
        follow(c, far, PLACE)
        began, ok = time.time(), False
        for step in history.split(", "):
            print(f"{time.time() - began:4.0f} s: {step}")
            match step.split():
                case ["fault", nodes, fault]:
                    s3.faults |= {f"far{n}": int(fault[:-1]) * 1000 if fault[-1] == "k" else fault for n in nodes}
                case ["gap"]: make_gap(c, PLACE)
                case ["wait", seconds]: time.sleep(int(seconds))
                case ["restarts"]: print([[line[11:19] for line in far.log(n).splitlines() if "starting again" in line] for n in range(3)])
                case ["restarted-once"]: far.log(0).count("from beyond the gap") > 1 and verdict("the healthy nodes loaded and restarted again")
                case ["later", seconds, "kill", node]: threading.Timer(int(seconds), far.kill, [int(node)]).start()
                case ["lose"]: c.kill(0)
                case ["kill", node]: far.kill(int(node))
                case ["promote", *words]:
                    ok, said = far.control("promote", *words, via=[0, 1, 2])
                    print(f"{time.time() - began:4.0f} s: {ok}", "\n".join(dict.fromkeys(it.split(" s  ")[-1] for it in said.splitlines()))[-1500:])
        found = [rows(far, n) for n in range(3)]
        verdict(not (ok and any(wanted in it for it in found)) and f"promoted: {ok}. Of 200 archived rows its nodes have {found}")
