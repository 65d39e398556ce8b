# A restore misdates commits that no sample agrees with

## How it showed

From the list of admitted bugs. After a fast clock, `restore --as-of` a time in a split had rows from 9 s later (listed-20). After every disk was replaced in an outage of the archive, it lacked 12 s of rows (listed-21).
Both printed the time that was asked.

## Cause

Only samples were asked. A split needed two volumes that were out of step, but a node without primaries has none. And two distant samples with right clocks were taken to vouch for all between them.

## Fix

The records decide, in `timeline/commits.rs`.

- One volume that is out of step refuses the time, if it has a commit between its own reading and the chosen one. A node that was cut off alone has none.
  The first try also counted a paused node's last commits before its pause, and others' records that it shipped again. The checker's archive then had times refused in a mere pause.
- A node's time of day counts as wrong only if it is off by the same at most probes, or has been set since it agreed. So a life spent in a split no longer passes for a wrong clock.
- Where no samples are within 2 s of each other, a later commit in that gap refuses the time. Those that a power cut explains are spared: within 2 s of its start, or of its end and in a new epoch.
  The first try spared only those in the epoch that shipped them. The checker then had a power cut refused with right clocks: commits begin up to half a second before the shippers do, while epochs still change.

A hole in the records' clocks does not tell an idle cluster from a clock that jumped, and a clock that stands still while nothing commits leaves no trace. So such a gap is refused with right clocks too.

The samples of a long outage were halved again and again, which left minutes between the oldest. They are now thinned evenly, so they stay within 2 s for over a day.

## Tests and cost

`a_time_whose_samples_went_with_the_disks_is_refused`, and the two `a_split_is_found_though_…` in `timeline/tests.rs`.
A time in an outage whose samples are all lost can no longer be restored if commits follow it in that outage. A time in doubt costs the reading of its segments, up to the first commit.

## The ends of the gap

At first any epoch from within the gap counted as new, so a commit that a fast clock had put in its last 2 s passed for that of a power cut. One try counted only epochs whose records are all that late.
On an archive of the checker's, with right clocks and nodes that returned one by one, that refused 8 of 30 instants where none had been, so it was undone.

Since cluster version 5, a manifest says when its writer began to lead each partition, by both the time of day and the monotonic time. A commit at the end of a gap is spared only if such a term,
in its epoch or an earlier one, began after the time asked for, or if a process that shipped its epoch has outlived the gap. One at the start is spared only for the gap's first second.

The tests are `a_commit_at_the_end_of_a_gap_is_undated_if_its_epoch_began_by_a_fast_clock` and `a_commit_at_the_start_of_a_gap_is_undated_from_a_second_on`.
A volume of version 4 has no terms, so a time in a power cut is refused if a commit came before the next first sample. So it is if that commit's primary died before it shipped anything.
