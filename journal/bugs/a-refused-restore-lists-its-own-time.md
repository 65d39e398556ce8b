# A refused restore lists a span with its own time

**How it showed.** In the fault rig's `everything`, a random instant fell in a power cut of all nodes, after two clocks had jumped. The error said that the archive
had the instants from a minute before it to a minute after. The manual lets such a time be refused, but says that the nearest two are named.

**Cause.** A clock that jumps over the outage makes its node seem to have been running then. The others rightly outvote it, and a time with no vote left was taken to be outside the archive.

**Options.** Restoring the last instant before the outage would guess that nothing was committed in between. It is instead refused as a time in doubt, with the nearest ends of volumes that can be placed.

**Test.** `a_power_cut_that_a_clock_has_jumped_over_is_refused_with_its_nearest_instants`, which gave the rig's error before the fix.

**What it costs.** A few more reads, only for such a refusal. The rig allows no refusal at all, so it would still fail at that instant.
