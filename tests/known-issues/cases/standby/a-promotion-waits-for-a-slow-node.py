"""One standby node of three reads the store at 15 kB a second for each request, and the others have gone on without it.
The original is lost, but not the store. With CONTROL=1 that node gets 503 instead."""
from _nodes import CONTROL
from _steps import play

play(f"fault 1 {'503' if CONTROL else '15k'}, write, wait 75, lose, status, promote")
