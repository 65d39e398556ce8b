# A slot whose publication was renamed and then dropped held up other tables

Found by a reader of the known bugs, listed-40.

## How it showed
A slot was last read with `p`, which was renamed to `old`, which was dropped. The slot then counted for every publication of its database:
their tables' expiry waited for it until memory filled, and `shardline_expiry` gave no reason.

## Cause
A slot has only names. One that names a missing publication [counts for all](a-renamed-publication-is-skipped.md), unless that name is [listed as dropped](expiry-forgets-a-table-that-left-its-publication.md). The drop listed only the last name.

## Fix
A rename records the old name with the publication's OID (`catalog/former_names.rs`). A name counts as dropped once every publication that had it is gone.
Listing `p` as dropped at the rename would not do: the slot's stream follows `old`, and its rows would expire undelivered.
The OID in the slot would be a new format. A departure under the publication's own OID would be pruned by 0.4.

A stream leaves `old` as soon as another publication is named `p`. Its tables then lost their consumer with no pause. They now get one, as if they had left `p`.

A table whose rows wait for a slot for longer than a sweep now names that slot in `shardline_expiry`.

## Tests
`a_slot_whose_publication_was_renamed_holds_up_other_tables_only_until_that_is_dropped`, and `a_renamed_publications_table_is_paused_when_another_takes_the_name`.

## Cost
A row of the catalog for each rename. An earlier release's renames were not recorded, so such a slot must still be dropped.

## What is left
That rename cannot be worked out afterwards. The tables that left the old name would point to the new one, but a publication that was empty then leaves no trace, and a wrong guess would expire undelivered rows.
Say that 0.4 renames the slot's publication and another, drops one of them, and the slot passes all that. What is stored is the same whichever was dropped, but the rows must wait in only one case.
The owner's resume cannot settle it, since every such table needs one after the upgrade. While the slot has not passed the rename, the feed's history could.
That was not built: each sweep would read that history, to end a wait that loses nothing and that names its slot.
It is the manual's rule for a slot that names a renamed publication, and `a_slot_whose_publication_an_old_release_renamed_counts_for_every_table` tests it.
