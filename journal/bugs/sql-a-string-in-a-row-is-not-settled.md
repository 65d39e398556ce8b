# A string in `ROW(...)` was read anew at each use

## How it showed

`ROW('full', '2030-01-01')::trip` in a view, a default or a prepared statement followed each user's time zone, and did not follow the renaming of the enum's label.
Nor did a label or a `regclass` in a view's `UNION` follow a renaming.

## Cause

A string is settled by where it was written, and a row forgot that of its fields.

## Fix

A written row keeps their places until it is cast, and a set operation settles labels and names as it does times. A definition that was made earlier stays as it is, since its author's zone was not kept.

That broke two things. A restore settled the strings of such an earlier view, and lost it if one named a table without its schema, or was a time in parts. It now leaves them as they are.
And `pg_dump` renamed a set operation's `?column?` after the cast that its string had gained. The view is now printed with its names.

## Test

The last part of `protocol/prepared_times.txt`, recorded from PostgreSQL; the last case of `backup/awkward.sql`; and `a_view_whose_strings_the_previous_release_left_unsettled_is_restored` in `upgrade/main.rs`.

## Cost

A time in parts or with `U&` is refused in these places too. So `psql` cannot load a `pg_dump` of an earlier view that has one, or that names a table so. `shardline restore` can. The case is `old-views-are-not-read-or-reloaded.py`.
