# A restore to long ago gives a sequence's numbers again

What [the fix of listed-9 of 0.6](a-promoted-cluster-repeats-numbers.md) left, by its author's reasoning.

## How it showed

A sequence that skips 100 gave 2,000 numbers after the instant. The restored cluster gave most of them again. At Kestrel's rate, a `bigserial`'s skip covers only a few hours.

## Cause

The skip is a fixed count, from the restored instant.

## Fix

Each manifest lists the last ceiling that its records have of each counter. The command puts those from after the instant in its plan, so both replicas get the same, and each counter goes on from there. The fixed skip is added, for the seconds that the archive lacks.
Reading the partitions a second time, at the archive's end, would need no format. But it would double a restore, and let damage after the instant stop it.

A sequence gets a new counter when it is set, restarted or altered. If that happened after the instant, the new counter's numbers are not covered: the restore is asked to undo that change.

## What cannot be done

Nothing tells how many numbers were drawn after the archive's end. In one run the original draws none in its lost seconds. In another the store is away, and it draws all that are left. The standby gets the same bytes in both.
So it could only refuse every sequence for good, or the original must stop drawing while the store is away, which stops payments.

## Test and cost

`a_restored_sequence_goes_on_from_the_archives_end_however_many_it_gave_since`. The archive's thread walks each record's changes once more. A manifest grows by about 15 bytes for each sequence in use. It needs cluster version 7.
