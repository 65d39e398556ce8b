"""A node whose clock stood still in a pause should fail over a partner that died just then."""
import subprocess
from pathlib import Path

from harness import verdict

words = "test -q --workspace --test versions a_pause_that_stops_the_clock -- --ignored"
ran = subprocess.run(["cargo", *words.split()], cwd=Path(__file__).parent, capture_output=True, text=True, check=False)
shows = "no failover" in ran.stdout
assert shows or "1 passed" in ran.stdout, ran.stdout + ran.stderr
verdict(shows and "two nodes that are up and connected do not serve")
