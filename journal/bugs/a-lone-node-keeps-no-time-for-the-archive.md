# After a fast clock, a time at which one node ran alone is refused

**How it showed.** In the fault rig's `everything`, with seed 61715 at 242f46bd, one of ten random instants fell in 11 s during which five of six nodes were frozen. A clock had jumped twice, a minute before.
The restore was refused, and the two ends of the outage were named. The manual allowed that only if every node was down, and has been widened.
In later runs a power cut was also refused where a clock was only slow, or was set back after it. That was not traced.

**Cause,** from reading the code. A round that has no records stores no segment, and drops its readings of the time of day (`ship/rounds.rs`). The lone node could commit nothing.

**Open.** Keeping those readings for the next segment is a small change, and was not made. A node that is cut off cannot tell whether the others commit meanwhile, and its hybrid clock does not follow theirs.
Its vote could then turn a refusal into [an instant from another time](a-restore-into-an-outage-is-early-or-late.md#what-is-left). Where nothing was committed, either time that is named serves as well.

The rig allows no refusal, so it fails whenever it draws such an instant.
