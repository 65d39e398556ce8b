# A commit's error followed its message's last tag

## How it showed

`INSERT …; SET …` with a broken deferred key got both tags, and then 23503. PostgreSQL gives the error in place of the last tag, so a
client may take that tag for proof of the commit. The same went for a last `FETCH` or `SHOW`, and after a held cursor.

## Cause

Only the tag of a statement that ran in the committing batch was held back.

## Fix

A last tag that has been written already is taken back, and written again after the commit.

## Test

The last conversation in `protocol/suspended.txt`, recorded from PostgreSQL.

## Cost

None.
