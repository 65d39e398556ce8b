"""A planned move should fail no report.

Seen: during a drain, one loses a partition of its snapshot. A change of the protocols may redraw the seed.
"""
from harness import *

words = "run -q -p shardline-simulator -- run --first 7470011089 --seeds 1"
ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True)
seen = [line for line in ran.stdout.splitlines() if "a move cost a client" in line]
assert seen or ran.returncode == 0, ran.stdout + ran.stderr
verdict(seen[0] if seen else "")
