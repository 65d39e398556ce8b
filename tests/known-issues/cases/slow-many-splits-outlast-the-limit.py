"""A cluster should be whole within the simulator's 60 s. This seed's has 30 splits to make, on shards that stall."""
import subprocess
from pathlib import Path

from harness import verdict

words = "run -q -p shardline-simulator -- run --first 408420070030 --seeds 1"
ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True, check=False)
late = [line for line in ran.stdout.splitlines() if "yet to move" in line]
assert late or ran.returncode == 0, ran.stdout + ran.stderr
verdict(late and late[0])
