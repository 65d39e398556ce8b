"""The pg_dump of a view that 0.2 made should load."""
import subprocess
from pathlib import Path

from harness import PORT, Cluster, must, verdict

archive = Path(__file__).resolve().parents[2] / "kept/archives/flaws-of-2.tar.xz"
login = ["-h", "127.0.0.1", "-p", str(PORT), "-U", "shardline"]

cluster = Cluster(1)
cluster.dir.mkdir()
subprocess.run(["tar", "-xJf", archive, "--strip-components=1", "-C", cluster.dir, "views"], check=True)
with cluster:
    cluster.control("finalize").check_returncode()
    must(cluster.connect(), "CREATE DATABASE copy", "TABLE named", "TABLE parted")
    dump = subprocess.check_output(["pg_dump", *login, "shardline"])
    subprocess.run(["psql", "-X", *login, "copy"], input=dump, capture_output=True, check=True)
    copy = cluster.connect(database="copy")
    must(copy, "TABLE t")
    lost = [name for name in ["named", "parted"] if copy.run(f"TABLE {name}").code]
verdict(lost and f"views that psql did not load: {lost}")
