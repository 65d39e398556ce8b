# A renamed publication hid a lost slot

Found by a tester of clients and connectors, wires-3. 0.4 has it too.

## How it showed
A slot passed the rename of its publication, and then missed changes. It still showed `reserved`, though a read got `55000`.

## Cause
`has_missed` compared the slot's names with the publications' present ones.

## Fix
It follows renames, as the stream does.

## Test
`a_slot_that_has_missed_rows_of_a_renamed_publication_is_lost`.

## Cost
None. After a rename by 0.4, which was not recorded, the loss still shows only when the slot is read.
