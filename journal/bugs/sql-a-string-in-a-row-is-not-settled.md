# A string in `ROW(...)` was read anew at each use

## How it showed

`ROW('full', '2030-01-01')::trip` in a view, a default or a prepared statement followed each user's time zone, and did not follow the renaming of the enum's label.
Nor did a label or a `regclass` in a view's `UNION` follow a renaming.

## Cause

A string is settled by where it was written, and a row forgot that of its fields.

## Fix

A written row keeps their places until it is cast, and a set operation settles labels and names as it does times. A definition that was made earlier stays as it is, since its author's zone was not kept.

## Test

The last part of `protocol/prepared_times.txt`, recorded from PostgreSQL.

## Cost

None.
