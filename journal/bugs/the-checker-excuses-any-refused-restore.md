# The checker excuses any refused restore

**How it showed.** In a reading of the checks (listed-71). `--may-refuse` let half of all restores be refused, at any times, and turned off the check that a standby still follows.

**Fix.** It now reads the run's events. A refusal is excused only after a clock has been fast, and within a fault of several nodes. The standby is always checked.

**Test and cost.** `only_a_fault_of_several_nodes_after_a_fast_clock_excuses_a_refusal`. There is no cost.
