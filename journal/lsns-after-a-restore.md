# LSNs after a restore

**The problem.** An LSN is a commit's timestamp. A restored or promoted cluster and its original both go on from one instant, so they gave out the same
LSNs, and a consumer that brought its position from one skipped the other's commits. [Two fixes](bugs/an-originals-position-skips-a-delete.md) refused such a position,
unless the new cluster could have given it. But no check can tell equal numbers apart: with one client updating one row in each cluster, 277 of 1,500 positions were in both
histories. And nothing stopped the original from accepting a position of the new cluster.

## Options

| | Verdict |
|---|---|
| Refuse every start that skips a change, until the slot has acknowledged one | Exact, and needs no format. But it stops the rightful consumer if its first connection breaks, and guards nothing after the first acknowledgment, nor the original. |
| Stamp commits at an offset within each generation | Tried before. It only lowers the odds. |
| Set the new cluster's clock days ahead | Commit times, lags and the archive's instants all come from that clock, and it would stand still for days. |
| Add a random 16 to 32 days to later LSNs, and delete the checks | It can skip, in two ways. An original that outlives the offset reaches the range, beside a slot that is as far behind. And two clusters from one original differ only by chance: a slot that is an hour behind would skip with about one sibling in 400. The check on a slot's first consumer refuses both, so this is less safe than what it replaces. It also cannot help a cluster that is not finalized. |
| A gap in the LSNs, and the checks too | Chosen. |

## The rule

A new cluster that has slots leaves out 8 to 16 days of LSNs at its instant (`feed/timeline.rs`). The gap exists only at the edge: positions are stored and compared
as before, and are translated as they go to a client or come from one. So no stored format changes, but for one row with the gaps.

- All that the original gives in its next 8 days falls in the gap, and stands for the instant. Its consumer is now served, where it used to be refused.
- Whatever an ancestor gives later stands for a time at least 8 days ago. So a position that would skip a change passes only if it is from the last 7 days. That is exact while the clocks agree within a day.
- The new cluster's positions are ahead of the original, which refuses them.
- A cluster below version 6 gets no gap, since release 0.5 may still run it. It takes the first option, and after the first acknowledgment the checks of 0.5.

The checks stay, so no position passes that 0.5 would have refused and that skips anything. The hope was to delete them, with `FeedSignature`. But clusters that 0.5 restored have no gap for good,
and their consumers resume from keepalives, which only the signature vouches for.

## What it costs

Each restore or promotion of a cluster with slots uses up to 16 days of the 33 years in which LSNs stay below 2^63. A consumer that comes back after over 7 days, with a position that its slot had not
saved, is refused on an inherited slot.

## What cannot be told apart

Two numbers can still be equal. In both cases the slot has already been read by a consumer of this cluster, and the foreign position must equal that of a message which it has not acknowledged.

- Between two clusters from one original, their gaps must also differ by less than the slot is behind. Neither knows of the other, so nothing can keep them apart for certain.
- In a cluster with no gap, the first consumer has acknowledged a position. In PostgreSQL too, a second consumer of a slot misses what the first has acknowledged.

No design can decide these. In the harmless run the slot's own consumer has applied a change, lost its connection before it acknowledged that, and asks to start there. In the other a consumer of another cluster sends the same bytes:
the protocol carries no cluster's id with a position. Each other answer is wrong for the first run, which is the common one.

| Answer | Effect on the slot's own consumer |
|---|---|
| Refuse every start beyond the acknowledged position | It can never resume after a crash, but by applying changes twice |
| Start at the acknowledged position instead | A PostgreSQL subscriber applies those changes twice |
| Accept only positions that this slot has sent | None, but the ambiguous positions are among those |
| Lose every slot at a restore or a promotion | It must copy everything again. That would delete `slots/inherited.rs`, but also the only way to fail a consumer over |

So the manual states the condition: a slot serves one consumer.

## Tests

`no_position_of_a_relative_skips_a_commit`, `the_heir_of_a_cluster_below_version_6_has_a_gap_in_its_lsns`, and the checker with `--standby --beside feed`, whose consumer moves to the promoted cluster.
