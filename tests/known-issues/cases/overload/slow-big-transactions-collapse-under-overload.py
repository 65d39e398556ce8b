"""Three simulated nodes are offered two and three times their capacity, in transactions of ten payments. They should serve 85% of
that capacity, and be well again 2 s after the surge."""
from _collapse import missed
from harness import verdict

verdict(missed("twice-capacity") or missed("thrice-capacity"))
