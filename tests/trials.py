"""What the replay and the drivers' test share: a cluster on free ports, and faults that wait for events and not for time.

A starved machine makes any request or command fail now and then. So each is repeated, and only PATIENCE ends that.
"""

import contextlib
import os
import signal
import socket
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent / "known-issues"))
from harness import Cluster
from wire import Result

# Seconds. It is there to end a hang, and judges no speed.
PATIENCE = 300
# `wire` calls a lost connection CRASH or HANG.
DOUBTS = {"08007", "CRASH", "HANG"}


class Broken(Exception):
    """The cluster has failed the test."""


def is_passing(code: str | None) -> bool:
    """Whether a correct cluster may give this error for a conflict, a fault or overload."""
    return code in DOUBTS or (code or "")[:2] in ("08", "40", "53", "57")


@contextlib.contextmanager
def ten_ports() -> Iterator[int]:
    """BASE_PORT, or the first of ten that are claimed as crates/checker/src/ports.rs does."""
    if "BASE_PORT" in os.environ:
        yield int(os.environ["BASE_PORT"])
        return
    for base in range(26_000, 28_000, 10):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as claim:
            try:
                claim.bind(f"\0shardline-ports-{base}")
                for port in (base + node + offset for node in range(10) for offset in (0, 2000, 4000)):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base
            return
    raise OSError("no ports are free")


class Trial(Cluster):
    def check_nodes(self) -> None:
        """Call it only while no node is meant to be down."""
        # A process has no command line while it replaces its program, as in a planned restart.
        dead = self.dead() and (time.sleep(5) or self.dead())
        if panics := [line for node in range(self.nodes) for line in self.log(node).splitlines() if "panicked at" in line]:
            raise Broken(f"a node panicked: {panics[0]}")
        if dead:
            raise Broken("a node ended by itself:\n" + "".join(self.log(node)[-2000:] for node in dead))

    def until(self, what: str, is_so: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE
        while not is_so():
            self.check_nodes()
            if time.monotonic() > deadline:
                raise Broken(f"after {PATIENCE} s, still waiting for {what}")
            time.sleep(0.1)

    def command(self, verb: str, *words: object) -> None:
        self.until(f"cluster {verb} {words}", lambda: self.control(verb, *words, "--timeout", 20).returncode == 0)

    def ask(self, sql: str, node: int = 0) -> Result:
        """One try, in a session of its own."""
        try:
            with contextlib.closing(self.connect(node)) as session:
                return session.run(sql)
        except OSError:
            result = Result()
            result.code = "CRASH"
            return result

    def insist(self, sql: str) -> Result:
        """For a read, or for a transaction that begins by creating something, and so cannot commit twice."""
        results: list[Result] = []

        def is_answered() -> bool:
            results.append(self.ask(sql))
            return not is_passing(results[-1].code)

        self.until(f"an answer to {sql[:60]}", is_answered)
        *earlier, last = results
        if last.code and not (last.code in ("42P07", "42710") and earlier):
            raise Broken(f"{sql[:60]}: {last}")
        return last

    def crash(self, *nodes: int) -> None:
        self.check_nodes()
        self.kill(*nodes)
        time.sleep(1)
        deadline = time.monotonic() + PATIENCE
        while (started := self.control("start", "--timeout", 20)).returncode:
            if time.monotonic() > deadline or "panicked at" in "".join(map(self.log, range(self.nodes))):
                self.check_nodes()
                raise Broken(f"the cluster does not start again: {started.stderr}")

    def pause(self, node: int, seconds: float) -> None:
        self.signal(node, signal.SIGSTOP)
        time.sleep(seconds)
        self.signal(node, signal.SIGCONT)

    def restart(self, node: int, *words: object) -> None:
        self.command("restart", "--node", f"node-{node}", *words)
