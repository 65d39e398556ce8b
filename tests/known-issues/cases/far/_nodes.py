"""Nodes that are started one by one, as on separate machines, and the operator's commands."""
import os, shutil, signal, subprocess, tempfile, time
from pathlib import Path

from harness import BINARY, PORT
from wire import Connection

CONTROL = bool(os.environ.get("CONTROL"))


def command(*words, timeout=150):
    """Gives whether it succeeded, and all that it printed."""
    done = subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True, timeout=timeout)
    return done.returncode == 0, (done.stdout + done.stderr).strip()


def do(*words):
    ok, said = command(*words)
    if not ok:
        raise RuntimeError(f"{words}: {said}")
    return said


class Nodes:
    """`with Nodes("db", 3) as c` bootstraps db0, db1 and db2. `env` gives a node's added variables."""

    def __init__(self, prefix, count=3, port=PORT, flags=(), env=lambda node: {}, binary=BINARY, partitions=12, memory="1GiB"):
        self.prefix, self.count, self.port, self.flags, self.env = prefix, count, port, flags, env
        self.binary, self.partitions, self.memory, self.running = binary, partitions, memory, {}
        self.scratch = Path(tempfile.mkdtemp(prefix="shardline-bug-"))

    def __enter__(self):
        try:
            for node in range(self.count):
                self.start(node)
            do("cluster", "init", "--address", self.http(), "--nodes", self.count, "--partitions", self.partitions)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill(*self.running)
        shutil.rmtree(self.scratch, ignore_errors=True)

    def sql(self, node=0):
        return f"127.0.0.1:{self.port + node}"

    def peer(self, node):
        return f"127.0.0.1:{self.port + 2000 + node}"

    def http(self, *nodes):
        return ",".join(f"127.0.0.1:{self.port + 4000 + node}" for node in nodes or [0])

    def dir(self, node):
        return self.scratch / f"{self.prefix}{node}"

    def start(self, node, *flags, binary=None):
        name = f"{self.prefix}{node}"
        words = [binary or self.binary, "node", "--dir", self.dir(node), "--name", name, "--machine", name]
        words += ["--sql-listen", self.sql(node), "--peer-listen", self.peer(node), "--http-listen", self.http(node)]
        words += ["--join", ",".join(map(self.peer, range(self.count))), "--memory-limit", self.memory, *self.flags, *flags]
        env = os.environ | {"SHARDLINE_CORES": "1"} | self.env(node)
        with open(self.scratch / f"{name}.log", "ab") as log:
            self.running[node] = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log, env=env)

    def signal(self, node, number):
        self.running[node].send_signal(number)

    def kill(self, *nodes):
        for node in nodes:
            self.signal(node, signal.SIGKILL)
        for node in nodes:
            self.running[node].wait()

    def control(self, verb, *words, via=(0,)):
        return command("cluster", verb, "--address", self.http(*via), *words)

    def connect(self, node=0, user="shardline", database="shardline", **options):
        for _ in range(50):
            try:
                return Connection(self.port + node, user, database, **options)
            except OSError as error:
                last = error
                time.sleep(0.1)
        raise last

    def log(self, node):
        return (self.scratch / f"{self.prefix}{node}.log").read_text(errors="replace")
