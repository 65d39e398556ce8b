# Databases that came and went all the time stopped every backup

## How it showed
One role with `CREATEDB` made and dropped databases without a pause, as a test suite does. The backup [started again](a-new-role-spoils-a-backup.md) four times, failed, and kept nothing.
A comment on such a database also counted as a part that could not be restored.

## Cause
Each try needed every database that it had listed to last until its turn.

## Fix
It starts again only once for that. Then it names and leaves out a database that has been dropped, and follows one that has been renamed, which comes back under its listed name.
One that is renamed during five tries in a row is left out, and the command fails, but keeps the rest. A comment on a missing database is passed over.

## Test
`databases_that_always_come_and_go_do_not_stop_a_backup` in `server/tests/backup/restorable.rs`, which fails without the fix.

## Cost
If a database is dropped during the second try, and made again only after [its last turn](a-database-inherits-a-dropped-ones-owner.md), the backup has neither the old one nor the new. It says so, and succeeds.
One that was replaced at once [was left out too](a-backup-mistakes-a-swapped-database.md).
