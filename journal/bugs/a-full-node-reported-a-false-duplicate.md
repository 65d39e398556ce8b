# A full node reported a duplicate that did not exist, and missed one that did

## How it showed

Found by a tester of limits, limits-2 and limits-3 of 0.7. An `UPDATE` that renumbered over 1 MiB of keys got `23505`. The resend of a `DEFERRABLE` key got `53400` or `53200`.

## Cause

A partition's share of a statement's edits goes as several jobs. The first, with the deletes, was refused for room, and the next met the old keys. A duplicate outranks the lack of room.

A deferrable key is checked when its statement or its transaction ends, and the lack of room ended the statement first.

## Fix

`exchange_shares` ignores a partition's answers from its first refused job on. Before `carry_out` reports a lack of room, it looks for the deferrable keys of the first new rows.

## Test

`budget::full::a_full_node_reports_the_duplicates_that_exist_and_no_others` and `size_limit::a_resend_is_a_duplicate_even_if_its_key_is_deferrable`.

## Cost

At a limit, a transaction that inserts a deferred duplicate, and meant to delete the other row later, gets `23505` in place of the limit's error. That key does exist, and the insert fails either way.
