"""A disk that joined a rehearsal late, under 0.4, should overwrite nothing at cluster version 4 either."""
import subprocess
from pathlib import Path

from harness import verdict

words = "test -q --workspace --test versions a_disk_without_ancestors_overwrites_nothing -- --ignored"
ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True, check=False)
shows = "seeds [" in ran.stdout
assert shows or "1 passed" in ran.stdout, ran.stdout + ran.stderr
verdict(shows and "a rehearsal's rows are served")
