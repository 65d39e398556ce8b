# A promoted cluster gives a sequence's numbers again

Found by a tester of the known issues, listed-9 of 0.6.

## How it showed

After the loss of a region under load, all of the next 100 numbers had been given to clients before.

## Cause

The sequences went on from the promoted instant, and the original had drawn beyond that.

## Fix

A promotion moves each sequence on in the catalog (`lost_numbers.rs`), by a count that goes by its type and is at most 1/128 of its range.

| Option | Verdict |
|---|---|
| Have draws wait until the archive has their ceiling | The only exact way. But a payment would wait for the store, and stop in its outages |
| Log a ceiling that is minutes ahead at the present rate | It misses a quiet sequence that is busy only in the lost seconds. The counter does not know its sequence's range, so one burst could use up a `smallint`. It adds to a payment's records |
| Skip a fixed count | Chosen. It repeats numbers only if the lost time gave more than that |

A restore from the archive skips the same. At first it skipped nothing, since it is asked for the sequences as they were. But receipts and subscribers have the later numbers either way.
To go on from the archive's last ceiling would cover a restore to days ago. It needs a second instant in the plan, which all replicas must read, and was not built.

## Tests and cost

`a_promoted_cluster_repeats_no_number_that_was_drawn_in_the_lost_seconds`, and `a_restored_cluster_repeats_no_number_that_was_drawn_after_its_instant`. Each promotion leaves a gap, even a planned one. It needs cluster version 7, since both replicas must do the same.
