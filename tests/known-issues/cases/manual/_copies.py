"""Copies a database by `shardline backup` or by `pg_dump`, and compares what the two clusters answer."""
import subprocess

from _nodes import Nodes, command
from harness import PORT, must


def by_backup(old, new):
    saved = command("backup", old.sql(), "--to", old.scratch / "backup")
    restored = command("restore", new.sql(), "--from", old.scratch / "backup")
    return "backup and restore succeeded" if saved[0] and restored[0] else restored[1].splitlines()[0]


def by_dump(old, new):
    login = ["-h", "127.0.0.1", "-U", "shardline", "-d", "shardline", "-p"]
    dump = subprocess.run(["pg_dump", *login, str(old.port)], capture_output=True, check=True).stdout
    errors = subprocess.run(["psql", "-Xq", *login, str(new.port)], input=dump, capture_output=True, check=False).stderr.decode()
    return errors.splitlines()[0] if errors else "the dump loaded with no error"


def difference(copy, statements, probe):
    with Nodes("old", 1) as old, Nodes("new", 1, PORT + 1) as new:
        if copy is by_dump:
            must(new.connect(), "CREATE USER guest")
        must(old.connect(), "CREATE USER guest", *statements)
        said = copy(old, new)
        before, after = (repr(it.connect().run(probe)) for it in (old, new))
        return "" if before == after else f"{probe}: {before} became {after} ({said})\n"
