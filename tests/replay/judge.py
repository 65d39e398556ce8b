"""Plays a record again on PostgreSQL, one transaction at a time, in the order of commits.

A commit must get its answers at its own place in that order. A read, and an error that states a fact, must get theirs at
one of the places that real time allows. Nothing is judged by how long it took.
"""

import bisect
import contextlib
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

from clients import FACT, FACTS, Answer, Transaction, exchange
from harness import Postgres, must
from trials import is_passing
from wire import Connection


def play(session: Connection, it: Transaction, ending: str) -> list[Answer]:
    replies = exchange(session, "BEGIN", *it.statements, ending)
    return [FACT if code in FACTS else (code, []) if code else answers[0] for answers, code in replies[1:]]


def fits_here(session: Connection, it: Transaction) -> bool:
    answers = play(session, it, "ROLLBACK")[:-1]
    return answers == it.answers if it.end == "ok" else [answer for answer in answers if answer[0] != "25P02"][-1] == FACT


def difference(it: Transaction, theirs: list[Answer]) -> str | None:
    for statement, our, their in zip(it.statements, it.answers, theirs):
        if our != their:
            at = next((at for at, (a, b) in enumerate(zip(our[1], their[1])) if a != b), 0)
            return f"{statement} gave {our[0]} {our[1][at : at + 4]}, and on PostgreSQL {their[0]} {their[1][at : at + 4]}"
    return None if theirs[-1][0] == "COMMIT" else f"it fails on PostgreSQL: {theirs}"


def outcomes(record: list[Transaction], order: list[int]) -> Iterator[str]:
    committed = set(order)
    if len(committed) < len(order) or committed - {it.number for it in record}:
        yield "the feed has a commit twice, or one that nobody sent"
    for it in record:
        if it.end not in {"ok", "ROLLBACK"} | FACTS and not is_passing(it.end):
            yield f"an error that nothing explains: {it}"
        if it.number in committed and not it.may_have_committed():
            yield f"refused, but committed: {it}"
        if it.number not in committed and it.end == "ok" and it.kind != "read":
            yield f"acknowledged, but lost: {it}"


def problems(postgres: Postgres, schema: str, record: list[Transaction], order: list[int]) -> Iterator[str]:
    """Only the first is to be trusted, since the two databases differ from then on."""
    yield from outcomes(record, order)
    by_number = {it.number: it for it in record}
    commits = [by_number[it] for it in order]
    # Both rise. At each place: the latest beginning up to it, and the earliest acknowledgment from it on.
    begun = list(itertools.accumulate((it.began for it in commits), max))
    acknowledged = list(itertools.accumulate((it.ended if it.end == "ok" else math.inf for it in reversed(commits)), min))[::-1]
    for it, latest in zip(commits, begun):
        if it.end == "ok" and it.ended < latest:
            yield f"ordered after one that began later than it ended: {it}"

    # By the fewest commits that it may have seen, with the most.
    unplaced: dict[int, list[tuple[Transaction, int]]] = defaultdict(list)
    for it in record:
        if it.end in FACTS or it.kind == "read" and it.end == "ok":
            unplaced[bisect.bisect_left(acknowledged, it.began)].append((it, bisect.bisect_right(begun, it.ended)))

    with contextlib.closing(postgres.connect(timeout=None)) as session:
        must(session, "DROP SCHEMA public CASCADE", "CREATE SCHEMA public", "SET jit = off", "SET enable_seqscan = off", schema)
        for place, commit in enumerate([*commits, None]):
            for it, last in unplaced.pop(place, []):
                if not fits_here(session, it):
                    if place >= last:
                        yield f"true at no instant of its request, up to place {last}: {it}"
                    unplaced[place + 1].append((it, last))
            if commit and (found := difference(commit, play(session, commit, "COMMIT"))):
                yield f"a wrong answer at place {place}: {found}, in {str(commit)[:1500]}"


def lies(record: list[Transaction], order: list[int]) -> Iterator[tuple[str, list[Transaction], list[int]]]:
    """False copies of a true record, each with the words that must begin the verdict on it."""
    by_number = {it.number: it for it in record}
    first = next(it for it in map(by_number.get, order) if it.end == "ok")
    others, rest = [it for it in record if it is not first], [it for it in order if it != first.number]
    after = Transaction(0, "read", began=first.ended + 1e-6, ended=first.ended + 2e-6)
    yield "acknowledged, but lost", record, rest
    yield "refused, but committed", [*others, replace(first, end="40001")], order
    yield "ordered after", record, [*rest, first.number]
    yield "a wrong answer", [*others, replace(first, answers=[("UPDATE 9", [])])], order
    stale = replace(after, statements=["SELECT count(*) FROM done"], answers=[("SELECT 1", [("0",)])])
    yield "true at no instant", [*record, stale], order
    yield "true at no instant", [*record, replace(after, statements=["UPDATE pots SET balance = balance + 1"], end="23514")], order
