"""No client should wait over 500 ms for a kill or a move, or over a second for any one fault.

Seen: where many transactions crowd on a few rows, the time in their queue comes on top. About one in 10,000 of the
simulator's timed seeds passes a limit. A change of the protocols redraws them, so if the known ones hold, this searches.
"""
from harness import *

KNOWN = [100360000579]
SEARCH = (100000070000, 200000)

for first, count in [(seed, 1) for seed in KNOWN] + [SEARCH]:
    words = f"run -q -p shardline-simulator -- run --timed --max-failures 1 --first {first} --seeds {count}"
    ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True)
    waits = [line for line in ran.stdout.splitlines() if "a client waited" in line]
    if waits:
        verdict(waits[0])
    assert ran.returncode == 0, ran.stdout + ran.stderr
verdict("")
