# A half-copied backup passed its check, and gave one tenant another's rows

## How it showed
Found by a tester of upgrades, upgrade-3 of 0.6. Only the top files of Tuesday's backup were copied over Monday's. `--check` passed, and two databases got their neighbours' rows.

## Cause
Each other database was a backup of its own, paired with its name by position alone.

## Fix
The top manifest has the digest of each inner `SHA256SUMS`, so a key covers it, and the top `SHA256SUMS` lists every file.
An older backup has no digests. There a database that was saved before the backup began is left empty and named. It is not refused outright, since a wrong clock looks the same.

## Test
`a_database_from_another_backup_is_noticed` and `sha256sum_checks_every_database`, in `backup::several_databases`.

## Cost
One new field in the manifest, which 0.6 ignores. In a backup of 0.6, a directory from a later backup still cannot be told.
