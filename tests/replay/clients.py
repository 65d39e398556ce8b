"""Clients that record what they send and get, and the reader of the order of commits."""

import contextlib
import itertools
import random
import struct
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import work
from trials import DOUBTS, Broken, Trial
from wire import Connection, fields, row

CLIENTS = 24
# Clients begin together at each beat, so that they meet on the rows although the record stays short.
BEAT = 0.05
# Errors that state a fact about the rows. Where several are true, either database may give any.
FACTS = {"23505", "23514", "P0001"}
FACT = ("ERROR", [])

Answer = tuple[str, list[tuple[str | None, ...]]]


@dataclass
class Transaction:
    number: int
    kind: str
    began: float = field(default_factory=time.monotonic)
    ended: float = 0
    statements: list[str] = field(default_factory=list)
    # Of the first statements.
    answers: list[Answer] = field(default_factory=list)
    # "ok", "ROLLBACK" or an error's code.
    end: str = "ok"
    asked_to_commit: bool = True

    def may_have_committed(self) -> bool:
        return self.kind != "read" and self.asked_to_commit and (self.end == "ok" or self.end in DOUBTS)


def exchange(session: Connection, *messages: str) -> list[tuple[list[Answer], str | None]]:
    """For each message, its statements' answers, and the code of the error that ended it."""
    replies, answers, rows, code = [], [], [], None
    try:
        for message in messages:
            session.send(b"Q", message.encode() + b"\0")
        while len(replies) < len(messages):
            kind, body = session.receive()
            if kind == b"D":
                rows.append(row(body))
            elif kind == b"C":
                answers.append((body[:-1].decode(), rows))
                rows = []
            elif kind == b"E":
                code = fields(body)["C"]
            elif kind == b"Z":
                replies.append((answers, code))
                answers, rows, code = [], [], None
    except OSError:
        session.close()
        replies.append((answers, code or "CRASH"))
    return replies


def one_shot(session: Connection, it: Transaction, statements: list[str]) -> None:
    ((answers, code),) = exchange(session, "; ".join(statements))
    it.statements, it.answers, it.end = statements, [] if code else answers, code or "ok"


def block(session: Connection, it: Transaction, steps: list[list[str]], rng: random.Random, think: float) -> None:
    def send(statement: str) -> str | None:
        time.sleep(think * rng.random())
        ((answers, code),) = exchange(session, statement)
        it.statements.append(statement)
        it.answers += [FACT] if code in FACTS else [] if code else answers
        return code

    def take(step: list[str], is_guarded: bool) -> str | None:
        code = next(filter(None, map(send, ["SAVEPOINT s"] * is_guarded + step)), None)
        if is_guarded and (code in FACTS or not code and rng.random() < 0.4):
            return send("ROLLBACK TO s")
        return code

    code = exchange(session, "BEGIN")[0][1]
    for step in steps:
        code = code or take(step, step is not steps[-1] and rng.random() < 0.25)
    it.asked_to_commit = not code and rng.random() < 0.95
    ((answers, last_code),) = exchange(session, "COMMIT" if it.asked_to_commit else "ROLLBACK")
    it.end = code or (last_code if it.asked_to_commit else "ROLLBACK") or ("ok" if answers[0][0] == "COMMIT" else "ROLLBACK")


class Clients:
    def __init__(self, cluster: Trial, seed: int) -> None:
        self.cluster, self.seed = cluster, seed
        self.record: list[Transaction] = []
        self.numbers = itertools.count(1)
        # A move carries only the blocks that have been open for a while, so there are then more and slower ones.
        self.is_moving = False

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        stop = threading.Event()
        with ThreadPoolExecutor(CLIENTS) as pool:
            clients = [pool.submit(self.client, random.Random(f"{self.seed} client {it}"), stop) for it in range(CLIENTS)]
            try:
                yield
            finally:
                stop.set()
        for client in clients:
            client.result()

    def client(self, rng: random.Random, stop: threading.Event) -> None:
        while not stop.wait(BEAT):
            with contextlib.suppress(OSError), contextlib.closing(self.cluster.connect(rng.randrange(self.cluster.nodes))) as session:
                while not session.file.closed and rng.random() > 0.01 and not stop.wait(BEAT - time.monotonic() % BEAT):
                    plan = work.plan(self.seed, number := next(self.numbers), self.is_moving)
                    it = Transaction(number, plan.kind)
                    if plan.kind == "block":
                        block(session, it, plan.steps, rng, 0.15 if self.is_moving else rng.choice([0] * 10 + [0.01] * 5 + [0.1]))
                    else:
                        one_shot(session, it, [statement for step in plan.steps for statement in step])
                    it.ended = time.monotonic()
                    self.record.append(it)

    def close_books(self) -> bool:
        """Tries a last transaction, which reads every row."""
        it = Transaction(next(self.numbers), "one-shot")
        with contextlib.suppress(OSError), contextlib.closing(self.cluster.connect()) as session:
            one_shot(session, it, [*work.EVERYTHING, work.mark(it.number)])
            it.ended = time.monotonic()
            self.record.append(it)
            return it.end == "ok"
        return False


def order_of_commits(cluster: Trial, last: int) -> list[int]:
    """The numbers in the change feed, up to that one. Nothing is acknowledged, so each try starts at the first."""
    order: list[int] = []

    def read() -> bool:
        order.clear()
        with contextlib.suppress(OSError), contextlib.closing(cluster.connect(replication="database")) as session:
            session.send(b"Q", b"START_REPLICATION SLOT commits LOGICAL 0/0 (proto_version '1', publication_names 'commits')\0")
            done, deadline = None, time.monotonic() + 60
            while order[-1:] != [last] and time.monotonic() < deadline:
                kind, body = session.receive()
                if kind == b"E":
                    if fields(body)["C"] == "55000":
                        raise Broken(f"the feed says: {fields(body)['M']}")
                    break
                if kind == b"d" and body[:1] == b"w":
                    change, table, rest = body[25:26], body[26:30], body[30:]
                    if change == b"R" and rest.startswith(b"public\0done\0"):
                        done = table
                    elif change == b"I" and table == done:
                        # "N", the count of columns, and for each "t", a length and the text.
                        order.append(int(rest[13 + struct.unpack_from("!i", rest, 4)[0] :]))
        return order[-1:] == [last]

    cluster.until("the last commit in the change feed", read)
    return order
