"""Steps that the scripts about a standby share."""
import time

from _nodes import do
from harness import must
from wire import Connection


def follow(c, far, place):
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    do("backup", c.sql(), "--to", place, "--continuous")
    do("standby", far.sql(), "--from", place)


def make_gap(c, place):
    do("backup", c.sql(), "--to", place, "--stop")
    time.sleep(3)
    must(c.connect(), "INSERT INTO t SELECT generate_series(101, 200)")
    do("backup", c.sql(), "--to", place, "--continuous")


def rows(nodes, node=0):
    try:
        return repr(Connection(nodes.port + node, "shardline", "shardline", timeout=15).run("SELECT count(*) FROM t"))
    except OSError as error:
        return str(error)
