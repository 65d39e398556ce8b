# Expiry stopped waiting for a table that had left its publication

## How it showed
A row was written to a published table. Before a slot had delivered it, the table was taken out of the publication, detached from its parent or moved out of its schema. Or the publication was dropped,
or the slot was read with another. The row then expired without waiting. Its change stayed in the outbox, so it was gone for good if the slot was lost too.

The other way round, a slot whose publication had been dropped [counted for every other](a-renamed-publication-is-skipped.md). It stopped the expiry of their tables, and their big transactions were refused for its sake.

## Cause
`Slot::may_deliver` went by today's schema and the last reader's names. It could not tell a dropped publication from a renamed one.

## Fix
A slot counts for a table that has been in one of its publications at any time since its position.
- Every change of schema lists, in the catalog, the tables that it takes out of a publication, with a position (`Schema::note_departures`). It lists dropped publications too.
- A slot keeps its earlier readers' publications until it has passed the start of the last. They hold up expiry, but cannot cost it its place.

The schema's history in the feed would not do: it is trimmed once a slot is lost, which is when the rows matter most.

## Test
In `server/tests/feed.rs`: `expiry_waits_for_a_table_that_has_left_its_publication`, `expiry_waits_for_a_table_that_has_moved_out_of_its_publication`, `a_trigger_of_expiry_waits_for_a_table_that_has_left_its_publication`,
`expiry_waits_for_a_slots_earlier_publication_until_it_has_caught_up` and `a_slot_whose_publication_is_dropped_holds_up_only_that_ones_tables`. Each fails without the fix.

## Cost
A new part of the catalog, from cluster version 3 on; what left before that is not listed. A table's entries go with the table, and a dropped publication's when its name is used again.
So publications with ever new names make the catalog grow: after 100 of them over 100 tables, `CREATE TABLE` took 65 ms and not 25, in a debug build.
A table waits for its old slots until they are an hour past its leaving. So taking it out does not free it from a stalled slot: drop the slot.

## What is left
Entries are not pruned once every slot has passed them. A change of schema would have to read the slots, and lock the tables whose entries it removes. That has not been tried.
Publications that reuse their names add nothing. The case is `tests/known-issues/cases/dropped-publications-slow-changes-of-schema.py`.
