"""A node runs as packaging/ has it: its user's home is /var/lib/shardline, which is also its --dir.
The cluster grows from one machine to three. In an outage the first node's data volume is put back, and it starts first, without --join.

CONTROL=1 gives it a home on another volume. HOW=nohome and HOW=readonly must only warn, and HOW=shrink removes the peers and restarts.
"""

import os
import shutil
import subprocess
import time

from _machines import CONTROL, Machines
from harness import must, verdict

HOW = os.environ.get("HOW", "package")


class First(Machines):
    def start(self, *nodes):
        for node in nodes:
            if node:
                return super().start(*nodes)
            home = {"package": self.dir(0), "readonly": "/proc/sys", "nohome": ""}.get(HOW, self.root / "home")
            env = {**{k: v for k, v in os.environ.items() if k != "XDG_STATE_HOME"}, "HOME": str(self.root / "home" if CONTROL else home)}
            if HOW == "nohome":
                env["HOME"] = "/dev/null"
            words = [
                "node",
                "--dir",
                self.dir(0),
                "--name",
                "n0",
                "--machine",
                "m0",
                "--port",
                self.port,
                "--cores",
                1,
                "--memory-limit",
                "600MiB",
            ]
            with open(self.root / "n0.log", "a") as log:
                self.processes[0] = subprocess.Popen([self.binary, *map(str, words)], stdout=log, stderr=log, env=env)


with First(1, partitions=4, labels=["m0", "m1", "m2"]) as m:
    must(m.connect(), "CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "INSERT INTO wallets VALUES (1, 100)")
    m.kill(0)
    m.snapshot("alone", 0)
    assert not (m.dir(0) / ".local").exists()
    m.start(0)
    m.must("wait")
    m.start(1, 2)
    time.sleep(2)
    m.must("wait")
    must(m.connect(), "UPDATE wallets SET balance = 0")
    print(
        "records:",
        [str(it.relative_to(m.root)) for it in m.root.rglob("first-peer-*")],
        [it for it in m.log(0).splitlines() if "grown" in it],
    )
    if HOW == "shrink":
        m.must("remove", "--node", "n1")
        time.sleep(1)
        print(m.control("remove", "--node", "n2"))
        time.sleep(1)
        m.kill(*m.processes)
        m.start(0)
        verdict(m.served("SELECT balance FROM wallets", 10) != [("0",)] and "it does not serve: " + m.log(0)[-800:])
    m.kill(*m.processes)
    m.put_back("alone", 0)
    shutil.rmtree(m.dir(0) / ".local", ignore_errors=True)  # The volume did not have it then.
    m.start(0)
    rows = m.served("SELECT balance FROM wallets", 8)
    verdict(rows and f"the old disk serves {rows}, where 0 was confirmed")
