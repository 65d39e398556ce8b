"""9 simulated nodes lose a zone, and their clients reconnect after 0.4 s without an answer. They should serve 92% of their load."""
from _collapse import missed
from harness import verdict

verdict(missed("login-storm"))
