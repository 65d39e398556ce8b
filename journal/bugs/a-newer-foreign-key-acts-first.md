# A newer foreign key acts first

Found by a tester of locks, as a lead.

## How it showed
A column had two foreign keys to one parent. The newer, `NO ACTION`, acted before the older `CASCADE`, so a delete got `23503`.

## Cause
Keys acted in the order of their OIDs. One that is made beside another open change of schema gets its OID from a higher range.

## Fix
From cluster version 5, a key whose OID is below an older key's is stored with a later generation (`catalog/key_ages.rs`). Keys act, and are backed up, by generation and then by OID.
The order of keys that were made before `cluster finalize` is stored nowhere. Drop the newer one and add it again.

## Test
`the_older_foreign_key_acts_first_though_it_was_made_beside_another_change`.

## Cost
A new kind of catalog row, for each key that is made after one from a higher range.
