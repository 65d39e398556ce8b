# `CHECKPOINT` kept changes that every slot had acknowledged

## How it showed

Found by a tester who ran a wallet service, user-2 of 0.6. A deleted row of a published table was in the new logs, if `CHECKPOINT` came right after the acknowledgment.

## Cause

Events are trimmed on a timer, and then swept a few at a time. `CHECKPOINT` waited for neither. A trim also stopped short of any later commit that might have overtaken an earlier one, though only additions depend on that.

## Fix

`CHECKPOINT` trims until every partition has reached the slowest slot, and each primary then waits for its sweep. Only a commit with additions holds a trim back. If one does, `CHECKPOINT` warns.

## Test

`encryption::erasure::the_feed_keeps_nothing_that_every_slot_has_acknowledged`.

## Cost

One more round of trimming in each `CHECKPOINT`.
