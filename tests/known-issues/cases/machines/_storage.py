"""Nodes that are started by hand, each with its own flags, and the operator's commands for an archive."""

import contextlib
import datetime
import os
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from harness import BINARY, PORT
from wire import Connection

CONTROL = bool(os.environ.get("CONTROL"))


def command(*words, timeout=200):
    """Whether `shardline WORDS` succeeded, and all that it printed."""
    done = subprocess.run(
        [BINARY, *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout, check=False
    )
    return done.returncode == 0, done.stdout.strip()


def do(*words, **options):
    succeeded, said = command(*words, **options)
    if not succeeded:
        raise RuntimeError(f"{words}: {said}")
    return said


def stamp(seconds=None):
    return datetime.datetime.fromtimestamp(seconds or time.time(), datetime.UTC).strftime("%Y-%m-%d %H:%M:%S.%f+00")


def within(seconds, condition):
    end = time.time() + seconds
    while not (held := condition()) and time.time() < end:
        time.sleep(0.3)
    return held


class Nodes:
    """`with Nodes(3) as nodes`. Every node has `flags`, and node i has `own[i]` too."""

    def __init__(self, count=3, offset=0, partitions=8, flags=(), own=None, memory="1GiB", name="n"):
        self.count, self.port, self.partitions, self.name = count, PORT + offset, partitions, name
        self.flags, self.own, self.memory, self.processes = list(flags), own or {}, memory, {}
        self.root = Path(tempfile.mkdtemp(prefix="shardline-bug-"))

    def __enter__(self):
        try:
            self.start(*range(self.count))
            self.must("init", "--nodes", self.count, "--partitions", self.partitions)
            self.must("wait")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)
        shutil.rmtree(self.root, ignore_errors=True)

    def dir(self, node):
        return self.root / f"{self.name}{node}"

    def start(self, *nodes):
        seeds = ",".join(f"127.0.0.1:{self.port + 2000 + seed}" for seed in range(self.count))
        for node in nodes:
            flags = [*self.flags, *self.own.get(node, ())]
            words = [
                "node",
                "--dir",
                self.dir(node),
                "--name",
                f"{self.name}{node}",
                "--machine",
                f"m{node}",
                "--port",
                self.port + node,
                "--join",
                seeds,
                "--memory-limit",
                self.memory,
                *flags,
                *([] if "--cores" in flags else ["--cores", 1]),
            ]
            with open(self.root / f"{node}.log", "a") as log:
                self.processes[node] = subprocess.Popen([BINARY, *map(str, words)], stdout=log, stderr=log)

    def signal(self, number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(number)

    def kill(self, *nodes):
        self.signal(signal.SIGSTOP, *nodes)
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def stop(self, *nodes):
        self.signal(signal.SIGTERM, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def running(self):
        return [node for node, process in self.processes.items() if process.poll() is None]

    def sql(self, node=None):
        return f"127.0.0.1:{self.port + (self.running()[0] if node is None else node)}"

    def http(self, *nodes):
        return ",".join(f"127.0.0.1:{self.port + 4000 + node}" for node in nodes or self.running())

    def control(self, verb, *words, timeout=60):
        return command("cluster", verb, "--address", self.http(), "--timeout", timeout, *words, timeout=timeout + 30)

    def must(self, verb, *words, **options):
        succeeded, said = self.control(verb, *words, **options)
        if not succeeded:
            raise RuntimeError(f"cluster {verb}: {said[-900:]}")
        return said

    def status(self):
        return command("cluster", "status", "--address", self.http())[1]

    def metrics(self, node):
        with urllib.request.urlopen(f"http://{self.http(node)}/metrics", timeout=5) as reply:
            lines = (line.rsplit(" ", 1) for line in reply.read().decode().splitlines() if line and line[0] != "#")
            return {name: float(value) for name, value in lines}

    def connect(self, node=None, user="shardline", database="shardline", **options):
        for _ in range(300):
            with contextlib.suppress(ConnectionError):
                return Connection(self.port + (self.running()[0] if node is None else node), user, database, **options)
            time.sleep(0.1)
        raise RuntimeError("no node takes a connection")

    def log(self, node):
        return (self.root / f"{node}.log").read_text(errors="replace")


class Store:
    """An archive's directory, which can be taken away."""

    def __init__(self, root):
        self.mount, self.hidden = root / "store", root / "store-away"
        self.place = self.mount / "archive"
        self.mount.mkdir()

    def take_away(self):
        self.mount.rename(self.hidden)
        self.mount.write_text("")

    def bring_back(self):
        self.mount.unlink()
        self.hidden.rename(self.mount)


def peak_mb(nodes, node):
    status = Path(f"/proc/{nodes.processes[node].pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def until_done(connection, statement):
    """Sends it again after a refusal."""
    for _ in range(300):
        if (result := connection.run(statement)).code not in ("53200", "40001"):
            break
        time.sleep(0.2)
    if result.code:
        raise RuntimeError(f"{statement[:80]}: {result}")


@contextlib.contextmanager
def small_disk(path, size):
    """Needs root."""
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", path], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "-l", path], check=False)
        shutil.rmtree(path.parent, ignore_errors=True)
