"""One standby node of three is slow, and the others cross a gap without it. The region and its store are then lost, and so is another node.
With CONTROL=1 there is no gap."""
from _nodes import CONTROL
from _steps import play

play(f"fault 2 5k, {'wait 5' if CONTROL else 'gap'}, wait 45, lose, fault 012 503, kill 1, wait 3, promote --without far1 --timeout 40", wanted="00")
