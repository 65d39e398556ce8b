# A referenced table's disabled triggers kept partitions from getting a foreign key

## How it showed
After `DISABLE TRIGGER ALL` on a referenced table, `cluster finalize` failed with `0A000` if it had to [copy a key](equal-foreign-keys-share-a-copy.md#what-02-left-behind) to a partition. So did making a partition of the referring table.

## Cause
The copy counted as a new key of the referenced table, which cannot have some keys on and others off.

## Fix
That table checks only the original, so a copy of a key that it had is not new.

## Test
`finalizing_copies_a_foreign_key_to_a_table_whose_triggers_are_disabled`, in `make test-upgrade`. It fails without the fix.

## Cost
None known.
