# A backup from before 0.1 was restored with no word of what it lacks

Found by a reader of the known bugs, listed-16.

## How it showed
`restore` succeeded, though a table without columns had lost its rows, a view's `'now'` had stopped, or a view called a built-in function in place of the user's.

## Cause
That release [wrote no such rows, and read the other two differently](../kept-releases.md#does-that-backup-carry-everything).

## Fix
`restore` and `restore --check` name each such object and fail, after doing all the rest (`backup/src/first_release.rs`).

## Test
`what_a_backup_from_before_0_1_cannot_bring_back_is_named`. It adds the statements, in that release's form, to its kept backup.

## Cost
A table without columns is named even if it was empty, and so is a `'now'` in a view or a check that is only text.

## What is left
The rows are not in the file, so nothing can restore them. The other two are named, and not rewritten. Mend the objects and take the backup again.
