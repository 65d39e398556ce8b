"""A lossy machine should be done without within 5 s.

Seen: it takes over from a healthy primary, and keeps the partition for 9 s. A change of the protocols may redraw the seed.
"""
from harness import *

words = "run -q -p shardline-simulator -- run --first 1470014167 --seeds 1"
ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True)
seen = [line for line in ran.stdout.splitlines() if "a client waited" in line]
assert seen or ran.returncode == 0, ran.stdout + ran.stderr
verdict(seen[0] if seen else "")
