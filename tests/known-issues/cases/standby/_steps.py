"""Runs a history of a standby of three. Its original has 200 rows in t by the end, and 10 MB in notes."""
import time

from _links import Links, keys
from _nodes import Nodes, do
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


def play(history):
    with Faulty() as s3, Nodes("db", 1) as c, Nodes("far", 3, PORT + 5, memory="256MiB", env=keys("far")) as far:
        must(client := c.connect(), "CREATE TABLE notes (id int PRIMARY KEY, pad text)", f"INSERT INTO notes SELECT i, {PAD} FROM generate_series(1, 10000) i")
        follow(c, far, PLACE)
        began = time.time()
        for step in history.split(", "):
            print(f"{time.time() - began:4.0f} s: {step}")
            match step.split():
                case ["fault", nodes, fault]:
                    s3.faults |= {f"far{n}": int(fault[:-1]) * 1000 if fault[-1] == "k" else fault for n in nodes}
                case ["gap"]: make_gap(c, PLACE)
                case ["regap"]:
                    do("backup", c.sql(), "--to", PLACE, "--stop"), time.sleep(3), must(client, "UPDATE t SET id = id + 1000")
                    do("backup", c.sql(), "--to", PLACE, "--continuous")
                case ["write"]:
                    for n in range(101, 201):
                        must(client, f"INSERT INTO t VALUES ({n}); UPDATE notes SET pad = {PAD} WHERE id <= 600"), time.sleep(0.1)
                case ["grow", count]:
                    for n in range(1, int(count) + 1):
                        must(client, f"INSERT INTO notes SELECT id + {n}0000, pad FROM notes WHERE id <= 10000"), time.sleep(0.7)
                case ["wait", seconds]: time.sleep(int(seconds))
                case ["lose"]: c.kill(0)
                case ["kill", node]: far.kill(int(node))
                case ["start", node, *memory]:
                    far.memory = (memory or ["256MiB"])[0]
                    far.start(int(node))
                case ["status"]: print(far.control("status", via=[0, 1, 2])[1][:1200])
                case ["finalize"]: print(far.control("finalize", "--timeout", 10, via=[0, 1, 2]))
                case ["promote", *words]:
                    ok, said = far.control("promote", "--timeout", 70, *words, via=[0, 1, 2])
                    print(f"{time.time() - began:4.0f} s: {ok}", said[-800:])
        found = [rows(far, n) for n in range(3)]
        verdict(not (ok and any("200" in it for it in found)) and f"promoted: {ok}. Of 200 archived rows its nodes have {found}")


if __name__ == "__main__":
    import sys
    play(sys.argv[1])
