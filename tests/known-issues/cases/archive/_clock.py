"""Restarts a node with a wrong time of day."""
import os
import subprocess

SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, now);
    if (id == CLOCK_REALTIME) now->tv_sec += %d;
    return result;
}
"""


def restart_with_clock(cluster, node, seconds_ahead):
    shim = cluster.scratch / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM % seconds_ahead, text=True, check=True)
    cluster.kill(node)
    os.environ["LD_PRELOAD"] = str(shim)
    cluster.control("restart", "--node", node)
    del os.environ["LD_PRELOAD"]
    cluster.control("wait", "--timeout", 20)
