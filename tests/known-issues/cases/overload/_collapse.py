"""Runs one of the scale simulator's collapses. SEED chooses another seed, and CONTROL=1 a load that must be served."""
import os
import subprocess
from pathlib import Path


def missed(name):
    """The limits that it missed. Wrong books are no known issue, so they are an error."""
    words = ["cargo", "run", "-q", "-p", "shardline-scale-simulator", "--", "collapse", name, "--seed", os.environ.get("SEED", "0")]
    ran = subprocess.run(words + ["--control"] * bool(os.environ.get("CONTROL")), cwd=Path(__file__).parent, capture_output=True, text=True, check=False)
    print(ran.stdout)
    assert "invariants hold" in ran.stdout, ran.stderr
    return "; ".join(line.removeprefix("MISSED: ") for line in ran.stdout.splitlines() if line.startswith("MISSED: "))
