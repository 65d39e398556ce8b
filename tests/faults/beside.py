#!/usr/bin/env python3
"""beside.py KIND...: further loads for a trial's --also. Each records what it sends, and exits 1 if the record breaks a promise."""
import collections
import contextlib
import itertools
import json
import os
import random
import sys
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
from clients import IN_DOUBT
from judge import DOUBTS
from machines import Connection, must

NODES = list(range(len(os.environ["NODES"].split(",")) - 1))
OUT = Path(os.environ["OUT"])
ENDS_AT = time.time() + float(os.environ["LOAD_SECONDS"])
CROWD, WALLETS, TENANTS, BATCH = 600, 2000, 4, 2000
Op = dict[str, Any]

SCHEMAS = {
    "crowd": f"""
CREATE TABLE crowd_wallets (id bigint PRIMARY KEY, balance bigint NOT NULL, version bigint NOT NULL);
CREATE TABLE crowd_entries (id bigserial PRIMARY KEY, request bigint NOT NULL, version bigint NOT NULL);
INSERT INTO crowd_wallets SELECT generate_series(0, {WALLETS}), 0, 0;
CREATE FUNCTION crowd_pay(request bigint, payer bigint, payee bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE turn bigint; work text := '';
BEGIN
  UPDATE crowd_wallets SET balance = balance - 1, version = version + 1 WHERE id = payer RETURNING version INTO turn;
  IF payer > 0 THEN FOR n IN 1..6000 LOOP work := md5(work); END LOOP; END IF;
  UPDATE crowd_wallets SET balance = balance + 1 WHERE id = payee;
  INSERT INTO crowd_entries (request, version) VALUES (request, turn);
  RETURN turn;
END $$""",
    "erasure": "CREATE TABLE erasure_secrets (id bigint PRIMARY KEY, secret text)",
    "policies": f"""
CREATE TABLE policy_rows (id int PRIMARY KEY, tenant int); CREATE TABLE policy_turn (id int PRIMARY KEY, turn int);
INSERT INTO policy_rows SELECT n, n % {TENANTS} FROM generate_series(1, {10 * TENANTS}) n; INSERT INTO policy_turn VALUES (0, 0);
CREATE ROLE policy_reader; GRANT SELECT ON policy_rows, policy_turn TO policy_reader;
ALTER TABLE policy_rows ENABLE ROW LEVEL SECURITY; CREATE POLICY current ON policy_rows USING (tenant = 0)""",
    "filler": "CREATE TABLE filler_rows (id bigint PRIMARY KEY, filler text)",
}


class Session:
    """Connects to a random node whenever it has no connection. It hangs up after `patience` seconds without an answer."""

    def __init__(self, record: list[Op], patience: float = 60, **options: str) -> None:
        self.record, self.patience, self.options = record, patience, options
        self.connection: Connection | None = None

    def send(self, sql: str, **about: Any) -> Op:
        if not self.connection:
            try:
                self.connection = Connection(random.choice(NODES), self.patience, **self.options)
            except OSError:
                time.sleep(0.2)
                return {"outcome": "refused", "code": "not sent"}
        start, result = time.time(), self.connection.run(sql)
        outcome = "ok" if not result.code else "unknown" if result.code in IN_DOUBT else "refused"
        op = dict(sql=sql, start=start, end=time.time(), outcome=outcome, code=result.code, message=result.message, rows=result.rows, **about)
        self.record.append(op)
        if outcome == "unknown" or self.connection.status != "I":
            with contextlib.suppress(OSError):
                self.connection.close()
            self.connection = None
        return op


def turns(first: int = 1) -> Iterator[int]:
    return itertools.takewhile(lambda _: time.time() < ENDS_AT, itertools.count(first))


def in_threads(count: int, client: Callable[[int], None]) -> None:
    with ThreadPoolExecutor(count) as pool:
        list(pool.map(client, range(count)))


def wrong_fate(op: Op, times_stored: float) -> Iterator[str]:
    if times_stored not in {"ok": [1], "refused": [0], "unknown": [0, 1]}[op["outcome"]]:
        yield f"stored {times_stored} times: {op}"


def crowd(record: list[Op]) -> Iterator[str]:
    """More costly payments than the cluster can serve, a quarter from one hot row. A third of the clients hang up, and a third time out."""
    def pay(number: int) -> None:
        session = Session(record, 0.7 if number % 3 == 0 else 60, statement_timeout="400" if number % 3 == 1 else "0")
        for request in turns(number * 10**6):
            payer, payee = 0 if number % 4 == 0 else random.randint(1, WALLETS), random.randint(1, WALLETS)
            if session.send(f"SELECT crowd_pay({request}, {payer}, {payee})", request=request, payer=payer, payee=payee)["code"]:
                time.sleep(random.uniform(0, 0.1))

    in_threads(CROWD, pay)
    rows = must("SELECT true, request, version, id FROM crowd_entries UNION ALL SELECT false, id, balance, 0 FROM crowd_wallets", NODES, 240)
    entries, balances, by_payer = collections.defaultdict(list), collections.Counter[int](), collections.defaultdict(list)
    for is_entry, key, value, serial in rows:
        if is_entry == "t":
            entries[int(key)].append((int(value), int(serial)))
        else:
            balances[int(key)] = int(value)
    for op in record:
        stored = entries.pop(op["request"], [])
        yield from wrong_fate(op, len(stored))
        for version, serial in stored:
            balances.update({op["payer"]: 1})
            balances.subtract({op["payee"]: 1})
            by_payer[op["payer"]].append((version, serial, op["start"], op["end"] if op["outcome"] == "ok" else 2**40))
            if op["outcome"] == "ok" and op["rows"] != [(str(version),)]:
                yield f"its entry has version {version}: {op}"
    yield from (f"nobody sent {request}" for request in entries)
    yield from (f"wallet {key} is off by {rest}" for key, rest in balances.items() if rest)
    for payer, some in by_payer.items():
        versions, serials, starts, ends = zip(*sorted(some))
        if list(versions) != list(range(1, len(some) + 1)) or list(serials) != sorted(serials):
            yield f"the versions of wallet {payer} have a gap or a repeat, or its entries' ids do not follow them"
        if any(end < start for end, start in zip(ends, itertools.accumulate(starts, max))):
            yield f"the versions of wallet {payer} are not in real-time order"


def files_with(text: str) -> list[str]:
    found = []
    for folder, _, names in itertools.chain.from_iterable(os.walk(OUT / f"disks/disk-{node}/log") for node in NODES):
        for name in names:
            with contextlib.suppress(OSError):
                found += [f"{folder}/{name}"] * (text.encode() in Path(folder, name).read_bytes())
    return found


def erasure(record: list[Op]) -> Iterator[str]:
    """Writes a row, deletes it and runs CHECKPOINT. No log may have the row after that, or at any time if there is a key."""
    session = Session(record, statement_timeout="8s")
    for turn in turns():
        secret = uuid.uuid4().hex
        if session.send(f"INSERT INTO erasure_secrets VALUES ({turn}, '{secret}')")["code"]:
            continue
        before = files_with(secret)
        record[-1]["files"] = before
        if before and "SHARDLINE_KEY_FILE" in os.environ:
            yield f"a row is in the clear in {before}"
        is_erased = not session.send(f"DELETE FROM erasure_secrets WHERE id = {turn}")["code"] and not session.send("CHECKPOINT")["code"]
        if is_erased and (after := files_with(secret)):
            yield f"{after} still have {secret} after {record[-1]}"


def policies(record: list[Op]) -> Iterator[str]:
    """One transaction changes a policy, and a row that says what it now is. Readers must find the two in agreement."""
    def change_or_read(number: int) -> None:
        session = Session(record, role="policy_reader" if number else "none")
        read = "SELECT (SELECT turn FROM policy_turn), min(tenant), max(tenant), count(*) FROM policy_rows"
        for turn in turns():
            change = f"ALTER POLICY current ON policy_rows USING (tenant = {turn % TENANTS}); UPDATE policy_turn SET turn = {turn}"
            session.send(random.choice([read, f"BEGIN READ ONLY; {read}; COMMIT"]) if number else change, turn=None if number else turn)
            time.sleep(0.05 if number else 0.5)

    in_threads(5, change_or_read)
    changes = [op for op in record if op["turn"]]
    if not any(op["rows"] for op in record):
        yield "no reader got an answer"
    for op in (op for op in record if op["rows"]):
        turn, *seen = map(int, op["rows"][0])
        is_stale = any(it["outcome"] == "ok" and it["end"] < op["start"] and it["turn"] > turn and wrote(changes, turn) for it in changes)
        if is_stale or seen != [turn % TENANTS, turn % TENANTS, 10]:
            yield f"it read under a wrong policy: {op}"


def wrote(changes: list[Op], turn: int) -> bool:
    """False for a change of unknown outcome, which may commit after later ones."""
    return not any(op["turn"] == turn and op["outcome"] == "unknown" for op in changes)


def filler(record: list[Op]) -> Iterator[str]:
    """Inserts batches until they are refused for lack of memory, and then deletes a few, so the nodes stay near their limit."""
    session, kept, deletes = Session(record), [], {}
    for batch in turns():
        keys = f"generate_series({batch * BATCH}, {batch * BATCH + BATCH - 1})"
        op = session.send(f"INSERT INTO filler_rows SELECT n, repeat(md5(n::text), 30) FROM {keys} n", batch=batch)
        kept += [batch] * (op["outcome"] == "ok")
        if op["code"] == "53200" and kept:
            old = kept.pop(0)
            deletes[old] = session.send(f"DELETE FROM filler_rows WHERE id BETWEEN {old * BATCH} AND {old * BATCH + BATCH - 1}")["outcome"]
            time.sleep(0.5)
    stored = {int(batch): int(count) for batch, count in must(f"SELECT id / {BATCH}, count(*) FROM filler_rows GROUP BY 1", NODES, 240)}
    for op in (op for op in record if "batch" in op):
        outcome = {"ok": "refused", "unknown": "unknown"}.get(deletes.get(op["batch"], ""), op["outcome"])
        yield from wrong_fate({**op, "outcome": outcome}, stored.get(op["batch"], 0) / BATCH)
    must("TRUNCATE filler_rows", NODES, 240)


def run(load: Callable[[list[Op]], Iterator[str]]) -> list[str]:
    record: list[Op] = []
    problems = list(load(record))
    (OUT / f"beside-{load.__name__}.jsonl").write_text("".join(json.dumps(op) + "\n" for op in record))
    problems += [f"this error was never true: {op}" for op in record if op["code"] and not op["code"].startswith((*DOUBTS, "57014", "55000"))]
    print(load.__name__, dict(collections.Counter(f"{op['sql'].split()[0]} {op['code'] or 'ok'}" for op in record)), flush=True)
    return problems


def main(kinds: list[str]) -> bool:
    for kind in kinds:
        must(SCHEMAS[kind], NODES)
    print("started", flush=True)
    with ThreadPoolExecutor(len(kinds)) as pool:
        problems = list(itertools.chain.from_iterable(pool.map(run, [it for it in (crowd, erasure, policies, filler) if it.__name__ in kinds])))
    print(*problems[:20], sep="\n")
    return bool(problems)


sys.exit(main(sys.argv[1:]))
