# A power cut makes a fast clock repeat its readings

**How it showed.** `a_power_cut_that_a_clock_has_jumped_over_is_refused_with_its_nearest_instants` failed by chance. Its steps were repeated 100 times, 20 at once, and the archives kept.
In 18, the refusal named an earlier time that was itself refused.

**Cause.** A sample's clock is not durable. After a power cut the nodes go on from their last records, so a clock that was ahead passes the last samples' readings again.
Old and new processes then both voted on what time such a reading was, and a tie counted as agreement. So the answer changed from one millisecond to the next, as each old node's samples ended,
and the time that was tried was rounded before it was named. Worse, a tie let the last moments before the cut restore commits from after it.

**Options.** Taking the samples before the closing records would not help where the archive is away, since none are written then. Rounding alone would have left the wrong restore.
So a process no longer vouches for a reading beyond its own last record, if one that it never knew has passed that reading too.
A refusal searches outwards for its nearest times, in whole milliseconds, by the very test that a restore applies.

**Test.** `readings_that_a_power_cut_has_lost_do_not_date_the_commits_after_it`, in `crates/archive/src/timeline/tests.rs`. None of the 100 archives fails now. The server's test is unchanged.

**What it costs.** A refusal places a few dozen times, where it placed two.
