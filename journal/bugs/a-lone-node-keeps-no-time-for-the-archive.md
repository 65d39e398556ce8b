# After a fast clock, a time at which one node ran alone is refused

**How it showed.** In the fault rig's `everything`, with seed 61715 at 242f46bd, one of ten random instants fell in 11 s during which five of six nodes were frozen. A clock had jumped twice, a minute before.
The restore was refused, and the two ends of the outage were named. The manual allowed that only if every node was down, and has been widened.
In later runs a power cut was also refused where a clock was only slow, or was set back after it. That was not traced.

**Cause,** from reading the code. A round that has no records stores no segment, and drops its readings of the time of day (`ship/rounds.rs`). The lone node could commit nothing.

**Fix** (the list of admitted bugs, listed-62). Before it refuses, a restore reads the records between the two nearest times. If none may commit anything, it restores the earlier.
The power cut with a slow clock was refused because the one nearest sample on each side stood for all. Now most of the samples near each end decide.
Keeping a lone node's readings was rejected: a node that is cut off cannot tell whether the others commit meanwhile.

**What is left.** After a fast clock, a power cut under load is still refused if the last commits before it have no stored samples.
It does not take a wrong clock. In `everything` with seed 96671 at 26b67543, where no clock was set, 0.2 s of a storm were refused. In the 5 s before, four of six nodes had been killed, a fifth paused, and one disk lost.
By reading, `has_undated_commit` refuses it, since each witness's samples are far apart. The trial's archive ended with its namespace, so that is not proved.

**Tests.** `a_time_in_doubt_is_restored_if_nothing_was_committed_around_it`, and `a_power_cut_is_placed_though_one_clock_is_slow_but_not_if_one_is_fast`.
The test of a refused power cut had no commits, so it now has payments. The cost is the reading of those few segments.
