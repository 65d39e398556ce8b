"""After a power cut and one old disk, a cluster should come back by itself. These seeds' do not."""
import subprocess
from pathlib import Path

from harness import verdict

stuck = []
for seed in (104054000027, 403054000320, 8055000424, 808055000450):
    words = f"run -q -p shardline-simulator -- run --first {seed} --seeds 1"
    ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True, check=False)
    lines = [line for line in ran.stdout.splitlines() if "not whole" in line]
    assert lines or ran.returncode == 0, ran.stdout + ran.stderr
    stuck += lines
verdict("; ".join(stuck))
