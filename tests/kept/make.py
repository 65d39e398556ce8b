#!/usr/bin/env python3
"""Has a release store the SQL in sql/, and packs its files into archives/. See docs/internals/formats.md."""

import argparse
import itertools
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from typing import IO, cast

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
# The logs remember it, so it is outside the range that tests use.
PORT = 11590
CLIENTS = 24
PAYMENTS = 600
STANDBY_LAG_SECONDS = 5
FLUSH_SECONDS = 5
KEY = "5eed" * 16
# The first cluster version that has encrypted logs and backups, and files beside the log.
FIRST_WITH_FILES = 6
# The nodes' settings go by the environment, which a cluster does not remember.
COLD = {"SHARDLINE_COLD_ROWS": "tiny"}


def releases() -> dict[str, str]:
    return dict(line.split() for line in (HERE / "releases").read_text().splitlines())


def build(version: int) -> Path:
    """The binary of the release that brought in a cluster version, or else the tests' own."""
    commit = releases().get(str(version))
    if not commit:
        return ROOT / "target/debug/shardline"
    binary = ROOT / "target/releases" / f"shardline-{commit}"
    if not binary.exists():
        binary.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory() as source:
            files = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=files, cwd=source, check=True)
            command = ["cargo", "build", "--locked", "--bin", "shardline", "--target-dir", "target"]
            subprocess.run(command, cwd=source, env=os.environ | {"CARGO_PROFILE_DEV_DEBUG": "0"}, check=True)
            shutil.copy(Path(source, "target/debug/shardline"), binary)
    return binary


@contextmanager
def running(
    binary: Path, directory: Path, flags: str, offset: int = 0, settings: dict[str, str] | None = None
) -> Iterator[None]:
    """`cluster stop` freezes every node and then kills it, so nothing is finished first."""
    try:
        start = ["cluster", "start", "--dir", str(directory), "--base-port", str(PORT + offset), *flags.split()]
        command = [binary, *start, "--", "--checkpoint-bytes", "64KiB"]
        subprocess.run(command, cwd=directory.parent, env=os.environ | (settings or {}), check=True)
        yield
    finally:
        subprocess.run([binary, "cluster", "stop", "--dir", directory], check=True)
    shutil.rmtree(directory / "logs")


def psql(node: int = 0) -> list[str]:
    server = f"host=127.0.0.1 port={PORT + node} user=shardline dbname=shardline client_encoding=UTF8"
    return ["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", server]


def store(text: str) -> None:
    """Runs SQL. A line `?query -- answer` is a check, which the release itself must pass."""
    checks = re.compile(r"^\?(.*) -- (.*)$", re.MULTILINE)
    subprocess.check_output(psql(), input=checks.sub("", text), text=True)
    for query, expected in checks.findall(text):
        command = [*psql(), "-v", "VERBOSITY=sqlstate", "-c", f"BEGIN; {query}; ROLLBACK"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        answer = " ".join((result.stderr.removeprefix("ERROR:") or result.stdout).split())
        if answer != expected:
            raise SystemExit(f"{query} gave {answer}, not {expected}")


def store_all(version: int) -> None:
    for file in sorted(HERE.glob("sql/since-*.sql")):
        if int(file.stem.removeprefix("since-")) <= version:
            store(file.read_text())


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"waited in vain until {what}")
        time.sleep(0.002)


def start_paying(client: int, requests: range, record: Path) -> subprocess.Popen[bytes]:
    """Appends to `record` each of a client's share of the requests, once it is acknowledged."""
    with tempfile.TemporaryFile("w+") as script, record.open("a") as output:
        script.writelines(f"SELECT pay({request});\n" for request in requests[client::CLIENTS])
        script.seek(0)
        return subprocess.Popen(psql(client % 3), stdin=script, stdout=output, stderr=subprocess.DEVNULL)


def write_key(file: Path) -> dict[str, str]:
    """Returns the setting that has a node encrypt its log."""
    file.write_text(KEY)
    return {"SHARDLINE_KEY_FILE": str(file)}


def store_cold(binary: Path, version: int, cluster: Path) -> None:
    """Leaves a stopped cluster whose rows are in files, if the release has those."""
    with running(binary, cluster, "--nodes 3 --partitions 6"):
        store_all(version)
    if version >= FIRST_WITH_FILES:
        with running(binary, cluster, "", settings=COLD):
            wait_until("rows are cold", lambda: any(cluster.glob("*/log/cold/*/*")))
            time.sleep(FLUSH_SECONDS)


def encrypt(binary: Path, out: Path) -> None:
    """A second backup, and one node's log. The others stay in the clear, which is kept too, and can be compressed."""
    restart = [binary, "cluster", "restart", "--dir", out / "cluster", "--node", "0"]
    subprocess.run(restart, env=os.environ | write_key(out / "key"), check=True)
    place = ["--to", out / "encrypted-backup", "--key-file", out / "key"]
    subprocess.run([binary, "backup", f"127.0.0.1:{PORT}", *place], check=True)
    store("CHECKPOINT")


def make_release(version: int, out: Path) -> None:
    """A backup, and then three nodes that have taken checkpoints and are killed under load."""
    binary, cluster, record = build(version), out / "cluster", out / "cluster.paid"
    store_cold(binary, version, cluster)
    with running(binary, cluster, ""):
        for payer in [start_paying(it, range(1, PAYMENTS), record) for it in range(CLIENTS)]:
            payer.wait()
        subprocess.run([binary, "backup", f"127.0.0.1:{PORT}", "--to", out / "backup"], check=True)
        if version >= FIRST_WITH_FILES:
            encrypt(binary, out)
        shutil.copy(record, out / "backup.paid")
        payers = [start_paying(it, range(PAYMENTS, 100_000), record) for it in range(CLIENTS)]
        wait_until("more is paid", lambda: len(record.read_text().split()) > PAYMENTS + 2 * CLIENTS)
        wait_until("each log is trimmed", lambda: not any(cluster.glob("*/log/segment-0000000001")))
    for payer in payers:
        payer.wait()


def make_continuous(version: int, out: Path) -> None:
    """An encrypted archive that ends under load, and a standby that has followed it."""
    binary, record, key = build(version), out / "cluster/paid", out / "continuous/key"
    key.parent.mkdir()
    encrypted = write_key(key)
    place = [str(out / "continuous/archive"), "--key-file", str(key)]
    store_cold(binary, version, out / "cluster")
    with running(binary, out / "cluster", ""):
        with running(binary, out / "standby", "--nodes 1", offset=3):
            subprocess.run([binary, "backup", f"127.0.0.1:{PORT}", "--continuous", "--to", *place], check=True)
            subprocess.run([binary, "standby", f"127.0.0.1:{PORT + 3}", "--from", *place], check=True)
            for payer in [start_paying(it, range(1, PAYMENTS), record) for it in range(CLIENTS)]:
                payer.wait()
            shutil.copy(record, out / "paid")
            time.sleep(STANDBY_LAG_SECONDS)
        # Only the end of its log is encrypted, so that the rest can be compressed.
        with running(binary, out / "standby", "", offset=3, settings=encrypted):
            payer = start_paying(0, range(PAYMENTS, 1_000_000), record)
            time.sleep(STANDBY_LAG_SECONDS / 2)
    payer.wait()
    shutil.rmtree(out / "cluster")


def metric(name: str) -> float:
    with closing(HTTPConnection("localhost", PORT + 4000)) as node:
        node.request("GET", "/metrics")
        found = re.search(rf"^{name} (.*)$", node.getresponse().read().decode(), re.MULTILINE)
    return float(found[1]) if found else 0


def make_outage(version: int, out: Path) -> None:
    """An encrypted node that was restored with a slot, and is killed with a backlog in files for its own archive."""
    binary, cluster, address = build(version), out / "cluster", f"127.0.0.1:{PORT}"
    with running(binary, out / "original", "--nodes 1 --partitions 2"):
        store("""
            CREATE TABLE rounds (round int PRIMARY KEY, words text);
            SELECT pg_create_logical_replication_slot('inherited', 'pgoutput');
        """)
        subprocess.run([binary, "backup", address, "--continuous", "--to", out / "original/archive"], check=True)
    with running(binary, cluster, "--nodes 1 --partitions 2", settings=COLD | write_key(out / "key")):
        subprocess.run([binary, "restore", address, "--from", out / "original/archive"], check=True)
        store("""
            CREATE DATABASE yard;
            \\connect yard
            CREATE TABLE allowed (until timestamptz PRIMARY KEY) WITH (ttl_expiration_expression = 'until');
            CREATE PUBLICATION lasting FOR TABLE allowed;
            SELECT pg_create_logical_replication_slot('passing', 'pgoutput');
            SELECT pg_drop_replication_slot('passing');
            SELECT shardline_resume_expiry('allowed');
        """)
        # The cluster remembers the place, and this one follows it to wherever it is unpacked and started.
        archive = [binary, "backup", address, "--continuous", "--to", "/proc/self/cwd/archive"]
        subprocess.run(archive, cwd=out, check=True)
        (out / "archive").rename(out / "away")
        store("INSERT INTO rounds VALUES (1, repeat('x', 3000))")
        time.sleep(1)
        instant = "SELECT round, lsn, shardline_lsn_time(lsn) FROM rounds, pg_current_wal_lsn() lsn"
        (out / "instant").write_bytes(subprocess.check_output([*psql(), "-c", instant]))
        time.sleep(1)
        store("UPDATE rounds SET round = 2")
        wait_until("the backlog is in files", lambda: metric("shardline_archive_backlog_disk_bytes") > 0)
    shutil.rmtree(cluster / "node-0/log-before-restore-1")
    shutil.rmtree(out / "original")
    shutil.rmtree(out / "archive", ignore_errors=True)
    (out / "away").rename(out / "archive")


def kill_among_rollbacks(cluster: Path, first_id: int, record: Path) -> None:
    """Kills the nodes as blocks commit that have undone an insert into the ledger of a split counter."""
    payers = [start_paying(it, range(first_id, first_id + 100_000), record) for it in range(CLIENTS // 4)]
    inserts = [f"INSERT INTO entries VALUES (-{first_id} - 100 * :block - {it}, 1);" for it in range(4)]
    commands = [[*psql(it % 3), "-v", f"block={it}"] for it in range(12)]
    blocks = [subprocess.Popen(it, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for it in commands]
    time.sleep(1.5)
    for text in f"BEGIN; {' '.join(inserts[:3])} SAVEPOINT a; {inserts[3]}", "ROLLBACK TO a; COMMIT;":
        time.sleep(0.1)
        for block in blocks:
            print(text, "SELECT 1;", file=block.stdin, flush=True)
        for block in blocks[: 1 if "COMMIT" in text else None]:
            cast(IO[str], block.stdout).readline()
    for node in [int(it.read_text()) for it in cluster.glob("node-*/pid")]:
        os.kill(node, signal.SIGKILL)
    for client in *payers, *blocks:
        client.kill()
        client.wait()


def make_conflict(version: int, out: Path) -> None:
    """A cluster that the release cannot start, since two of its logged branches have conflicting locks."""
    binary, cluster = build(version), out / "cluster"
    place = ["--dir", str(cluster), "--base-port", str(PORT), "--timeout", "20"]
    start = [binary, "cluster", "start", *place, "--nodes", "3", "--partitions", "6"]
    start += ["--", "--cores", "1", "--share-threshold", "4", "--checkpoint-bytes", "64KiB"]
    try:
        subprocess.run(start, check=True)
        store("""
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
            INSERT INTO accounts VALUES (1, 0);
            CREATE TABLE entries (id bigint PRIMARY KEY, account int);
            CREATE INDEX ON entries (account);
            CREATE FUNCTION pay(n bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO entries VALUES (n, 1); UPDATE accounts SET balance = balance + 1 WHERE id = 1; RETURN n;
            END $$;
        """)
        for first_id in itertools.count(1, 100_000):
            kill_among_rollbacks(cluster, first_id, out / "paid")
            subprocess.run([binary, "cluster", "start", *place], check=False)
            if any("never conflict" in log.read_text() for log in cluster.glob("logs/*")):
                break
    finally:
        subprocess.run([binary, "cluster", "stop", "--dir", cluster], check=True)
    shutil.rmtree(cluster / "logs")


def half_finalize(cluster: Path) -> None:
    """Raises the version, and writes until the log holds nothing from before that."""
    headers = {"Content-Type": "application/json"}
    with closing(HTTPConnection("localhost", PORT + 4000)) as node:
        node.request("POST", "/admin/order", '{"order": "finalize"}', headers)
        if node.getresponse().status != 200:
            raise SystemExit("the node refused to finalize")
    old = list(cluster.glob("*/log/segment-*"))
    store("CREATE TABLE filler AS SELECT ''::text AS words")
    while any(segment.exists() for segment in old):
        store("UPDATE filler SET words = repeat('x', 50000); UPDATE filler SET words = '';")
    store("DROP TABLE filler")


def make_flaws(version: int, out: Path) -> None:
    preamble, *cases = (HERE / f"sql/flaws-of-{version}.sql").read_text().split("\n== ")
    for case in cases:
        name, steps = case.split("\n", 1)
        for step in f"{version}\n{steps}".split("\n@ "):
            heading, sql = step.split("\n", 1)
            writer, _, mode = heading.partition(" ")
            with running(build(int(writer)), out / name, "--nodes 1 --partitions 4"):
                store(preamble + sql)
                if mode == "half-finalized":
                    half_finalize(out / name)


def main() -> None:
    makers = {
        "version": make_release,
        "continuous": make_continuous,
        "outage": make_outage,
        "flaws-of": make_flaws,
        "conflict": make_conflict,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=makers)
    parser.add_argument("version", type=int, help="a cluster version; one that `releases` lacks is target/debug's")
    args = parser.parse_args()
    archive = HERE / f"archives/{args.kind}-{args.version}.tar.xz"
    if archive.exists() and str(args.version) in releases():
        raise SystemExit(f"{archive} exists, and what a release has stored does not change")
    with tempfile.TemporaryDirectory() as out:
        makers[args.kind](args.version, Path(out))
        pack = ["tar", "-c", "-I", "xz -9e", "--sort=name", "--owner=0", "--group=0", *sorted(os.listdir(out))]
        archive.write_bytes(subprocess.check_output(pack, cwd=out))
    print(f"Wrote {archive}, {archive.stat().st_size // 1000} kB.")


if __name__ == "__main__":
    main()
