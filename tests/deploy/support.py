"""What these tests share: the binary, ports, processes that end with a test, and a local cluster."""

import os
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PACKAGING = ROOT / "packaging"
BINARY = Path(os.environ.get("SHARDLINE", ROOT / "target/debug/shardline")).resolve()
# Nodes take the ports from here, and those 2000 and 4000 above. Other programs take those from 50 above.
PORT = int(os.environ.get("BASE_PORT", "13200"))


def run(*words: object, env: dict[str, str] | None = None) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, env=os.environ | (env or {}), check=False)
    assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
    return done.stdout


def eventually(condition: Callable[[], object]) -> None:
    """Waits until it neither fails nor returns False."""
    deadline = time.monotonic() + 120
    while True:
        try:
            assert condition() is not False
            return
        except (AssertionError, OSError):
            if time.monotonic() > deadline:
                raise
        time.sleep(0.2)


class Case(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.certs = self.scratch / "certs"

    def spawn(self, *words: object) -> subprocess.Popen[bytes]:
        log = self.enterContext((self.scratch / "messages").open("a"))
        process = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def cluster(self, *words: object) -> str:
        certs = {"SHARDLINE_CERTS": str(self.certs)} if self.certs.exists() else {}
        return run(BINARY, "cluster", words[0], "--dir", self.scratch / "data", *words[1:], env=certs)

    def start_cluster(self, nodes: int, *flags: object) -> None:
        self.addCleanup(self.cluster, "stop")
        self.cluster("start", "--nodes", nodes, "--partitions", 12, "--base-port", PORT, "--", "--cores", 1, *flags)
        self.cluster("wait")

    def sql(self, statement: str, port: int = PORT) -> str:
        return run("psql", "-XAtq", "-h", "127.0.0.1", "-p", port, "-U", "shardline", "-c", statement).strip()
