"""The feed's order should explain what each transaction saw of the definitions that it used.

Seen: in one of the simulator's seeds it does not. A change of the protocols redraws that seed.
"""
from harness import *

words = "run -q -p shardline-simulator -- run --first 9690014645 --seeds 1"
ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True)
wrong = [line for line in ran.stdout.splitlines() if "the feed's order does not explain" in line]
assert wrong or ran.returncode == 0, ran.stdout + ran.stderr
verdict(wrong[0] if wrong else "")
