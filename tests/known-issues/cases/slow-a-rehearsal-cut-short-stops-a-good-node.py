"""Only a rehearsal's disk should stop its node. A change of the protocols redraws the seeds, so this searches on from the known one."""
from harness import *

words = "run -q -p shardline-simulator -- run --max-failures 1 --first 5500015056 --seeds 50000"
ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True)
stops = [line for line in ran.stdout.splitlines() if "takes its own disk for a rehearsal's" in line]
assert stops or ran.returncode == 0, ran.stdout + ran.stderr
verdict(stops and stops[0])
