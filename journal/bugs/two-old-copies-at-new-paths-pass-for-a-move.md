# Two old copies at new paths passed for a move

## How it showed

As when [two directories are put back](two-directories-that-are-put-back-serve-old-rows.md), but the copies were started at another path or address. Old rows were served.

## Cause

Only a copy at the path and the address of its original counted as a lost disk.

## Fix

Any copy of the files does. A directory that is renamed, or a disk that is mounted elsewhere, still has the same files, and is a move. So are copies of one node at a time, and of all at once.
Two current copies cannot be told from two old ones, since the originals may have gone on after they were made. So the operator must vouch for one, by deleting its `place`.

## Test

`two_copies_at_new_paths_are_refused_but_the_very_files_are_a_move`, which was seen to fail without the fix.

## Cost

Availability: two nodes that are moved at once by copying are refused until then. So is the copy of a sole replica, unless every member is copied.
