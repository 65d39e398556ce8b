"""A row should expire once its consumer has acknowledged it, even if nothing is written afterwards."""
import subprocess
from pathlib import Path

from harness import verdict

words = "test -q --workspace --test cluster though_its_consumer_acknowledges_nothing_after_it -- --ignored"
ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True, check=False)
shows = "the first has expired" in ran.stdout
assert shows or "1 passed" in ran.stdout, ran.stdout + ran.stderr
verdict(shows and "an acknowledged row does not expire")
