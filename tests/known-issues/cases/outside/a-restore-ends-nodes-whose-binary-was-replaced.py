"""The binary is installed again, as a package or a build does, while the nodes run. They must still restart themselves after a restore."""
import os
import shutil
import tempfile

import harness
from _s3 import cluster, need, tool
from harness import must, verdict

with tempfile.TemporaryDirectory() as folder, cluster(1) as source:
    original, harness.BINARY = harness.BINARY, shutil.copy(harness.BINARY, f"{folder}/shardline")
    must(source.connect(), "CREATE TABLE t (id int PRIMARY KEY)")
    need("backup", source, "--to", f"{folder}/archive", "--continuous")
    with cluster(3, 5) as target:
        if not os.environ.get("CONTROL"):
            os.rename(shutil.copy(original, f"{folder}/new"), harness.BINARY)
        restored, said = tool("restore", target, "--from", f"{folder}/archive", "--timeout", 15)
        print(said, target.log(0)[-200:], sep="\n")
        verdict(target.dead() and f"nodes {target.dead()} have ended")
