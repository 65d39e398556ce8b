"""Two nodes each have a disk of 1 GiB, which is over four times their rows, as sizing.md asks. The store is away while 120 MB of rows are updated.
The archive should have no gap. CONTROL=1 gives them 4 GiB. The disks are tmpfs, in a mount namespace of this script's own. Needs root."""

import ctypes

libc = ctypes.CDLL(None, use_errno=True)
import shutil
import time
from pathlib import Path

from _machines import CONTROL, Machines
from _regions import tool
from harness import PORT, must, verdict

assert libc.unshare(0x20000) == 0 and libc.mount(None, b"/", None, 0x44000, None) == 0

m = Machines(2, partitions=8, flags=["--memory-limit", "1GiB"])
for node in m.all:
    m.dir(node).mkdir()
    assert libc.mount(b"disk", bytes(m.dir(node)), b"tmpfs", 0, b"mode=700,size=4g" if CONTROL else b"mode=700,size=1g") == 0
try:
    with m:
        c, store = m.connect(), m.root / "store"
        must(c, "CREATE TABLE t (id int PRIMARY KEY, v text)")
        for first in range(0, 232_000, 2000):
            must(c, f"INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series({first}, {first + 1999}) g")
        tool("backup", f"127.0.0.1:{PORT}", "--to", store, "--continuous")
        print(m.must("status"))
        store.rename(m.root / "away")
        time.sleep(5)
        for first in range(0, 120_000, 100):
            must(c, f"UPDATE t SET v = repeat(md5(id::text), 31) WHERE id IN ({','.join(map(str, range(first, first + 100)))})")
            time.sleep(0.02)
        time.sleep(2)
        print(
            "disks used, MiB:",
            [shutil.disk_usage(m.dir(node)).used >> 20 for node in m.all],
            "resident:",
            [int(Path(f"/proc/{p.pid}/statm").read_text().split()[1]) // 256 for p in m.processes.values()],
        )
        print(
            [
                it
                for it in __import__("urllib.request")
                .request.urlopen(f"http://127.0.0.1:{PORT + 4000}/metrics")
                .read()
                .decode()
                .splitlines()
                if "backlog" in it and it[0] != "#"
            ]
        )
        shutil.rmtree(store, ignore_errors=True)
        (m.root / "away").rename(store)
        time.sleep(15)
        said = tool("restore", "--from", store, "--check", check=False)
        drops = sum(m.log(node).count("is_backup=false") for node in m.all)
        print(said.stdout, said.stderr, m.control("status").stdout[-500:])
finally:
    for node in m.all:
        libc.umount2(bytes(m.dir(node)), 2)
    shutil.rmtree(m.root, ignore_errors=True)
verdict(drops and f"primaries dropped {drops} backlogs")
