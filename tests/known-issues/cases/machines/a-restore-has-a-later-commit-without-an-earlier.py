"""One client inserts 1, 2, 3 and so on, each after the last was acknowledged. One node's clock is 0.3 s ahead.

A restore of any instant should have no hole. With CONTROL=1 the clocks agree.
"""

import subprocess
import time

from _machines import CONTROL, Machines
from _regions import tool
from harness import PORT, must, verdict

AHEAD = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *at) {
    static int (*next)(clockid_t, struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = next(clock, at);
    if (clock == CLOCK_REALTIME && (at->tv_nsec += 300000000) >= 1000000000) at->tv_nsec -= 1000000000, at->tv_sec++;
    return failed;
}
"""

with Machines(4, partitions=8) as m:
    if not CONTROL:
        shim = m.root / "ahead.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=AHEAD, text=True, check=True)
        m.kill(3)
        m.start(3, environment={"LD_PRELOAD": str(shim)})
        m.must("wait")
    store, clients, instants = m.root / "store", [m.connect(node) for node in m.all], []
    must(clients[0], "CREATE TABLE t (id int PRIMARY KEY)")
    tool("backup", f"127.0.0.1:{PORT}", "--to", store, "--continuous")
    for row in range(1, 1501):
        must(clients[row % 4], f"INSERT INTO t VALUES ({row})")
        time.sleep(0.004)
        if row % 40 == 20:
            instants.append(must(clients[0], "SELECT now()")[0][0])
    time.sleep(4)
    holes = []
    for number, instant in enumerate(instants):
        if not tool(
            "restore", f"127.0.0.1:{PORT}", "--from", store, "--as-of", instant, "--table", "t", "--into", f"r{number}", check=False
        ).returncode:
            holes.append(int(must(clients[0], f"SELECT coalesce(max(id), 0) - count(*) FROM r{number}")[0][0]))
            if any(holes):
                break
    print("rows that each restore lacks below its last:", holes)
    assert holes, "no instant was restored"
    verdict(any(holes) and f"restore {len(holes)} lacks a commit that was acknowledged before one that it has")
