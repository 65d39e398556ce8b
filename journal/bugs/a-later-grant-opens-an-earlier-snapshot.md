# A later grant opened an earlier snapshot

## How it showed

With `--beside rights`, the checker's clerk read a row that had been written together with the revocation of its right, 12 times in 45 s. This began when users who cannot write were given snapshots.

## Cause

A statement on a snapshot goes by the latest rights, so that a revocation holds at once. When the next grant came between the cut and the statement, it had that right and the earlier rows. `READ ONLY` blocks had always done so, but the clerk used none.

## Options and fix

Requiring a right in both catalogs would deny an open report what has since been granted, which PostgreSQL allows. So a request that makes its own cut goes by the rights of that cut, and only later ones by the latest.

## Test

`make check-rights`.

## Cost

None. As in PostgreSQL, a later statement of such a block can still read its old rows under a new grant.
