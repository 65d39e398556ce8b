"""Four nodes run on three machines. Machine a has two, each on a file system of its own. In an outage that machine is put back to a snapshot.
The others have every row, so starting all should be enough. CONTROL=1 has the two share a file system.
The disks are tmpfs, in a mount namespace of this script's own. Needs root."""

import ctypes

libc = ctypes.CDLL(None, use_errno=True)
import shutil

from _machines import CONTROL, Machines
from harness import must, verdict

assert libc.unshare(0x20000) == 0 and libc.mount(None, b"/", None, 0x44000, None) == 0

m = Machines(4, partitions=4, labels=["a", "b", "c", "a"])
own = [] if CONTROL else [0, 3]
for node in own:
    m.dir(node).mkdir()
    assert libc.mount(b"disk", bytes(m.dir(node)), b"tmpfs", 0, b"mode=700,size=2g") == 0
try:
    with m:
        must(m.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t SELECT generate_series(1, 100), 'old'")
        m.must("wait")
        m.kill(*m.all)
        m.snapshot("then", 0, 3)
        m.start(*m.all)
        m.must("wait")
        must(m.connect(), "UPDATE t SET v = 'new'")
        m.must("wait")
        m.kill(*m.all)
        m.put_back("then", 0, 3)
        m.start(*m.all)
        found = m.served("SELECT v, count(*) FROM t GROUP BY v", 20)
        print("served:", found, "running:", m.running(), m.control("status").stdout, m.log(1)[-700:], m.log(0)[-500:], sep="\n")
        if not found:
            m.kill(0, 3)
            for node in (0, 3):
                for it in m.dir(node).iterdir():
                    shutil.rmtree(it) if it.is_dir() else it.unlink()
            m.start(0, 3)
            print("once both are emptied:", m.served("SELECT v, count(*) FROM t GROUP BY v", 15))
finally:
    for node in own:
        libc.umount2(bytes(m.dir(node)), 2)
    shutil.rmtree(m.root, ignore_errors=True)
verdict(found != [("new", "100")] and f"after 20 s it serves {found}")
