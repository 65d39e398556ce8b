"""`restore --as-of` should refuse a time if a commit that no sample dates may have come before it."""
import subprocess
from pathlib import Path

from harness import verdict

words = "test -q -p shardline-archive --lib its_epoch_began_by_a_fast_clock -- --ignored"
ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True, check=False)
shows = "assertion failed: timeline.has_undated_commit" in ran.stdout
assert shows or "1 passed" in ran.stdout, ran.stdout + ran.stderr
verdict(shows and "a time is restored without a commit that may have come before it")
