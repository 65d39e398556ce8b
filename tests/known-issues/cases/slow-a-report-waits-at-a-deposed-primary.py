"""No client should wait over a second for one fault.

Seen: a report reads its snapshot at a primary that a partial cut has parted from its backup and arbiter, and goes on
waiting for it after the failover. A change of the protocols may redraw the seed.
"""
from harness import *

words = "run -q -p shardline-simulator -- run --first 1360003097 --seeds 1"
ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True)
waits = [line for line in ran.stdout.splitlines() if "a client waited" in line]
assert waits or ran.returncode == 0, ran.stdout + ran.stderr
verdict(waits[0] if waits else "")
