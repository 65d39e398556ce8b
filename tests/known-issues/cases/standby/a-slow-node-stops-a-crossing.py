"""One standby node of three reads the store at 5 kB a second for each request, and the archive gets a gap.
After 110 s the region is lost with its store. With CONTROL=1 that node gets 503 instead."""
from _nodes import CONTROL
from _steps import play

play(f"fault 2 {'503' if CONTROL else '5k'}, gap, wait 110, lose, status, fault 012 503, promote --without far2")
