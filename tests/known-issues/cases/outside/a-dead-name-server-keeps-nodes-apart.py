"""The first of two name servers is down, so each lookup takes glibc's 5 s and then succeeds. A cluster that is started again must serve."""
import os
import subprocess
import tempfile
import time
from pathlib import Path

from harness import BINARY, PORT, must, verdict
from wire import Connection

RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    sleep(atoi(getenv("LOOKUP_SECONDS")));
    return ((typeof(getaddrinfo) *)dlsym(RTLD_NEXT, "getaddrinfo"))("127.0.0.1", service, hints, found);
}
"""


def start(seconds):
    seeds = ",".join(f"localhost:{PORT + 2000 + n}" for n in range(3))
    words = lambda n: ["--dir", folder / f"n{n}", "--name", f"n{n}", "--machine", f"m{n}", "--port", str(PORT + n), "--advertise", "localhost", "--join", seeds]
    env = {**os.environ, "LD_PRELOAD": str(folder / "resolver.so"), "LOOKUP_SECONDS": str(seconds)}
    nodes[:] = [subprocess.Popen([BINARY, "node", "--cores", "1", "--memory-limit", "1GiB", *words(n)], env=env, stderr=open(folder / f"log{n}", "w")) for n in range(3)]  # noqa: SIM115


def stop():
    for node in nodes:
        node.kill(), node.wait()


def serves():
    try:
        return Connection(PORT, "shardline", "shardline", timeout=5).run("SELECT count(*) FROM t").rows == [("100",)]
    except OSError:
        return False


with tempfile.TemporaryDirectory() as folder:
    folder, nodes = Path(folder), []
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "resolver.so"], input=RESOLVER.encode(), check=True)
    try:
        start(0)
        time.sleep(1)
        subprocess.run([BINARY, "cluster", "init", "--address", f"127.0.0.1:{PORT + 4000}", "--nodes", "3", "--partitions", "12"], check=True, capture_output=True)
        must(Connection(PORT, "shardline", "shardline"), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
        stop()
        start(3 if os.environ.get("CONTROL") else 5)
        began = time.time()
        while not (is_up := serves()) and time.time() < began + 45:
            time.sleep(0.5)
        print(f"waited {time.time() - began:.0f} s", (folder / "log0").read_text()[-400:], sep="\n")
        verdict(not is_up and "after 45 s no node has reached another, though every lookup succeeds")
    finally:
        stop()
