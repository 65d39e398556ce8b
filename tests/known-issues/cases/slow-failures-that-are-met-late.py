"""One failure should cost a second at most, and a slow machine should be done without in 5 s, but no other.

Each of these ignored tests forces an order of events in which that does not hold.
"""
from harness import *

TESTS = [
    "replication --test versions a_needless_failover_and_one_failure_leave_a_partition_serving",
]

problems = []
for test in TESTS:
    words = f"test -q -p shardline-{test} -- --ignored"
    ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True)
    shown = [line.removeprefix("known issue: ") for line in ran.stdout.splitlines() if line.startswith("known issue: ")]
    assert shown or "1 passed" in ran.stdout, ran.stdout + ran.stderr
    problems += shown
verdict("; ".join(problems))
