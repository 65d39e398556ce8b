"""A node keeps the record of its first peer in XDG_STATE_HOME, as packaging/ has it. The cluster grows from one machine to three.
In an outage the first node's data volume is put back, and it starts first, without --join, in a container that is made anew.

CONTROL=1 keeps that directory, as the Debian package or a second volume does.
"""

import os
import shutil
import subprocess
import time

from _machines import CONTROL, Machines
from harness import must, verdict


class First(Machines):
    def start(self, *nodes):
        if nodes != (0,):
            super().start(*nodes)
            return
        env = {**os.environ, "HOME": str(self.dir(0)), "XDG_STATE_HOME": str(self.root / "state")}
        words = ["node", "--dir", self.dir(0), "--name", "n0", "--machine", "m0", "--port", self.port]
        words += ["--cores", 1, "--memory-limit", "600MiB"]
        with open(self.root / "n0.log", "a") as log:
            self.processes[0] = subprocess.Popen([self.binary, *map(str, words)], stdout=log, stderr=log, env=env)


with First(1, partitions=4, labels=["m0", "m1", "m2"]) as m:
    must(m.connect(), "CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "INSERT INTO wallets VALUES (1, 100)")
    m.kill(0)
    m.snapshot("alone", 0)
    m.start(0)
    m.must("wait")
    m.start(1, 2)
    time.sleep(2)
    m.must("wait")
    must(m.connect(), "UPDATE wallets SET balance = 0")
    m.kill(*m.processes)
    m.put_back("alone", 0)
    if not CONTROL:
        shutil.rmtree(m.root / "state")
    m.start(0)
    rows = m.served("SELECT balance FROM wallets", 8)
    verdict(rows and f"the old disk serves {rows}, where 0 was confirmed")
