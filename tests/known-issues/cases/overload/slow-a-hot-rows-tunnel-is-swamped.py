"""On 72 simulated nodes with slow tunnels, every payment credits one row. They should serve 73% of their load, also without a zone."""
from _collapse import missed
from harness import verdict

verdict(missed("swamped-tunnel") or missed("swamped-after-loss"))
