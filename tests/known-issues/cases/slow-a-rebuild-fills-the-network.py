"""One emptied disk should cost no other node its partitions. Seen: it often does, if the rebuild fills the network.

Needs what tests/faults/run needs.
"""
import json, re
from datetime import datetime

from harness import *

FAILOVER = re.compile(r'^(\S+)Z .* lost="n(\d+)" why="it is slow"', re.M)

with tempfile.TemporaryDirectory() as out:
    rig = Path(__file__).resolve().parents[2] / "faults/run"
    ran = subprocess.run([rig, "big", "--acts", "narrow-rebuild", "--seconds", "120", "--out", out], capture_output=True, text=True)
    assert ran.returncode < 2, ran.stdout + ran.stderr
    (trial,) = Path(out).iterdir()
    events, needless = [json.loads(line) for line in open(trial / "events.jsonl")], 0
    for log in trial.glob("node-*.log"):
        for at, node in FAILOVER.findall(log.read_text()):
            at = datetime.fromisoformat(at + "+00:00").timestamp()
            emptied = next((event["nodes"] for event in reversed(events) if event["at"] <= at), [])
            needless += bool(emptied) and int(node) not in emptied
verdict(needless and f"{needless} failovers were of nodes with no fault")
