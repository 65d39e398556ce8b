"""One standby node cannot read large objects, and the archive gets a gap. The others should load and restart once.
With CONTROL=1 that node gets 503 instead."""
from _nodes import CONTROL
from _steps import play

play(f"fault 2 {'503' if CONTROL else 'large'}, gap, wait 385, restarts, restarted-once, lose, promote")
