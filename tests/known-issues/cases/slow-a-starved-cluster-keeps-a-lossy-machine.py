"""A machine that loses 15% of its packets should be failed over as slow within 5 s. It is not, if all are very short of CPU.

This is the fault rig's act `lossy`, on four cores that it shares with busy loops. Needs what the rig does.
"""
from harness import *
import datetime, json

RIG, LOOPS = Path(__file__).resolve().parents[2] / "faults/run", 24

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
loops = [subprocess.Popen(["timeout", "300", "sh", "-c", "while :; do :; done"]) for _ in range(LOOPS)]
with tempfile.TemporaryDirectory(prefix="shardline-bug-") as out:
    try:
        subprocess.run([RIG, "slow-machine", "--acts", "lossy", "--seconds", "20", "--out", out])
    finally:
        for loop in loops:
            loop.terminate()
    (trial,) = Path(out).iterdir()
    loss = next(event for event in map(json.loads, open(trial / "events.jsonl")) if event["promise"] == "slow-machine")
    moments = [datetime.datetime.fromisoformat(line[:26] + "+00:00").timestamp()
               for log in trial.glob("node-*.log") for line in open(log) if f'lost="n{loss["nodes"][0]}" why=' in line]
# It has a copy of two in five of the 64 partitions.
failovers = sum(0 < moment - loss["at"] < 5 for moment in moments)
verdict(failovers < 20 and f"{failovers} of its 25 or so partitions were failed over in 5 s")
