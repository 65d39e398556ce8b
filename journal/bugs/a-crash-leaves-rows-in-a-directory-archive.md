# A crash leaves rows in a directory archive for good

Found by a tester of the operator's tools, operator-6, in 0.6.

## How it showed

Four times `--keep` after an erasure, `bases/2/…#1` still had a partition's names.

## Cause

`object_store` writes `NAME#1` and renames it, and hides such names from its listings. Pruning found a crash's pieces only by those.

## Fix

Pruning also walks the directory, and deletes such a file if it has not been written for `--keep`.

## Tests and cost

`what_a_crash_has_left_half_written_in_a_directory_is_deleted_too`. One more walk of the directory in each eighth of `--keep`.
