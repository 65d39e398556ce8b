"""Three nodes, of which node 2 can be cut off from the others while clients still reach it.

Needs root and nftables. The script starts again in a network namespace, so that only it sees its rules.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import BINARY, PORT, Connection

if not os.environ.get("HAS_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_NETWORK": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
GROUP = 4243


class Nodes:
    def __init__(self, *flags):
        self.flags, self.root, self.port, self.processes = flags, Path(tempfile.mkdtemp(prefix="shardline-bug-")), PORT, []

    def __enter__(self):
        seeds = ",".join(f"127.0.0.1:{PORT + 2000 + node}" for node in range(3))
        for node in range(3):
            words = ["setpriv", "--regid", GROUP, "--clear-groups"] * (node == 2) + [
                BINARY,
                "node",
                "--dir",
                self.root / f"n{node}",
                "--name",
                f"n{node}",
                "--machine",
                f"m{node}",
                "--port",
                PORT + node,
                "--join",
                seeds,
                "--cores",
                1,
                "--memory-limit",
                "1GiB",
                *self.flags,
            ]
            with open(self.root / f"n{node}.log", "w") as log:
                self.processes.append(subprocess.Popen(list(map(str, words)), stdout=log, stderr=log))
        try:
            for words in ["init", "--nodes", "3"], ["wait"]:
                subprocess.run([BINARY, "cluster", *words, "--address", f"127.0.0.1:{PORT + 4000}"], check=True, capture_output=True)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill(), process.wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def connect(self, node=0, **options):
        return Connection(PORT + node, "shardline", "shardline", **options)

    def cut(self):
        sockets = subprocess.run(["ss", "-Htuanp"], capture_output=True, text=True, check=True).stdout.splitlines()
        own = {int(re.search(r":(\d+)", line)[1]) for line in sockets if f"pid={self.processes[2].pid}," in line}
        for_clients = {PORT + 2, PORT + 4002}
        self._rules(f"meta skgid {GROUP} th sport != {for_clients} drop", f"th dport {own - for_clients} drop")

    def heal(self):
        self._rules()

    def _rules(self, *rules):
        text = "flush ruleset\ntable ip cuts {{\nchain packets {{\ntype filter hook output priority 0\n{}\n}}\n}}\n".format(
            "\n".join(rules)
        )
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
