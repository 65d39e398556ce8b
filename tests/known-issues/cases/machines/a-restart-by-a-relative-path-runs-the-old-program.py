"""Nodes are started as ./shardline in a folder. The operator moves that folder aside and unpacks the new release in its place.
CONTROL=1 starts them by the whole path."""

import os
import shutil
import tempfile
from pathlib import Path

from _machines import CONTROL, Machines
from harness import BINARY, verdict

root = Path(tempfile.mkdtemp(prefix="shardline-bug-"))
try:
    folder = root / "shardline"
    folder.mkdir()
    shutil.copy(BINARY, folder / "shardline")
    os.chdir(folder)
    with Machines(3, partitions=4, binary=str(folder / "shardline") if CONTROL else "./shardline") as m:
        shutil.copytree(folder.rename(root / "old"), folder)
        said = m.must("restart", "--node", "n1", "--notice", 1)
        running = os.readlink(f"/proc/{m.processes[1].pid}/exe")
        verdict("/old/" in running and f"it said {said!r}, and the node runs {running}")
finally:
    shutil.rmtree(root)
