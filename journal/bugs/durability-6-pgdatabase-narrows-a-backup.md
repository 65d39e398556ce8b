# `PGDATABASE` left the other databases out of a backup

## How it showed

With `PGDATABASE=shop` in the shell, a backup had no other database and no roles, and was called whole.

## Cause

The tools shared the option `--database`, with its variable, and only the first database lists the others.

## Fix

They ignore the variable. The flag still saves one database, and the manifest and the output say so.

## Test

`only_a_flag_narrows_a_backup_to_one_database`, in `backup`. It failed without the fix.

## Cost

None.
