"""A standby's node dies while `promote` waits for a crossing. The command should name it, and not wait out its timeout.
With CONTROL=1 none dies."""
from _nodes import CONTROL
from _steps import play

play(f"fault 012 100k, gap, lose, {'' if CONTROL else 'later 8 kill 0, '}promote --timeout 130")
