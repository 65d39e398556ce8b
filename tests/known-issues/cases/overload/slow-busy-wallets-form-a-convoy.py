"""12 simulated nodes lose a zone, while one household has 240 transfers a second. They should go on serving their load."""
from _collapse import missed
from harness import verdict

verdict(missed("convoy"))
