"""One standby node of three has less memory, and its rows reach the limit. The archive then gets a gap.
With CONTROL=1 that node is killed first."""
from _nodes import CONTROL
from _steps import play

FILL = "kill 0, start 0 1GiB, kill 1, start 1 1GiB, kill 2, start 2 128MiB, wait 3, grow 22, wait 5"
play(FILL + (", kill 2, gap, wait 90, lose, status, promote --without far2" if CONTROL else ", gap, wait 90, lose, status, promote"))
