"""With nearly all rows in tiny cold files, a cluster should be whole within 90 s of each outage.
It runs the fault rig, so it needs root, and the checker beside the binary."""
import os
import subprocess
import tempfile
from pathlib import Path

from harness import verdict

RIG = Path(__file__).resolve().parents[2] / "faults/run"
with tempfile.TemporaryDirectory() as out:
    words = [RIG, "outages", "--partitions", "8", "--seed", "96672", "--out", out]
    ran = subprocess.run(words, env={**os.environ, "SHARDLINE_COLD_ROWS": "tiny"}, capture_output=True, text=True, check=False)
is_late = "BROKEN whole-again" in ran.stdout
assert is_late or not ran.returncode, ran.stdout + ran.stderr
verdict(is_late and "the cluster was not whole after 90 s")
