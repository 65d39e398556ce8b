"""After its faults, a cluster should come back by itself, with a whole archive. In these seeds it does not."""
import subprocess
from pathlib import Path

from harness import verdict

stuck = []
for seed in (104054000027, 403054000320):
    words = f"run -q -p shardline-simulator -- run --first {seed} --seeds 1"
    ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True, check=False)
    lines = [line for line in ran.stdout.splitlines() if "not whole" in line or "has a gap" in line]
    assert lines or ran.returncode == 0, ran.stdout + ran.stderr
    stuck += lines
verdict("; ".join(stuck))
