"""`--stop` and `--continuous`, which the manual gives for taking new bases, cut an archive of 90 days to 7.
The clocks are only set back so that the archive has an age."""
import contextlib
import os
import subprocess
import time

from _archive import archive, command, do, sql, stamp
from _clock import SHIM
from harness import Cluster, must, verdict

DAY = 86400


def start_days_ago(c, days):
    shim = c.scratch / f"clock-{days}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM % (-days * DAY), text=True, check=True)
    c.control("stop")
    os.environ["LD_PRELOAD"] = str(shim)
    c.__enter__()
    del os.environ["LD_PRELOAD"]


with contextlib.ExitStack() as stack:
    c = stack.push(Cluster(3, start=["--partitions", 12], flags=["--cores", 1]))
    start_days_ago(c, 30)
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 1000)")
    place = archive(c, "--keep", "90days")
    check = ("restore", "--from", place, "--check", "--as-of", stamp(time.time() - 30 * DAY))
    for days in 10, 0:
        time.sleep(5), start_days_ago(c, days)
    time.sleep(5), do(*check)

    if not os.environ.get("CONTROL"):
        do("backup", sql(c), "--to", place, "--stop")
    do("backup", sql(c), "--to", place, "--continuous")
    # It prunes after some hours, or as a node starts.
    start_days_ago(c, 0), time.sleep(6)
    ok, said = command(*check)
    verdict("" if ok else f"an instant of 30 days ago has been deleted: {said.partition('vault ')[2]}")
