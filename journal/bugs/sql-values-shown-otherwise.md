# Some values were shown or rounded otherwise than in PostgreSQL

## How it showed

A recursive query rounded every step to its first term's `numeric(5, 2)`, where PostgreSQL raises 42804. `USING` showed 2 for
2.00. `pg_typeof` hid a domain. JSON had numbers for OIDs and, in aggregates, for a `regclass`. A row was written in a time zone
that a later statement of its message set. A generated column was worked out anew when its type changed. An index or a generated
column could hold `text::interval`.

## Cause

Each was a shortcut. Three were listed as known differences.

## Fix

Each gives PostgreSQL's answer or error, but for two refusals: JSON of a row that has a `regclass` field ([since lifted](a-rows-text-has-oids.md)), and a change of type
after which a generated value would differ.

## Test

`sql/shown_values.slt`, `a_row_is_written_in_the_time_zone_of_its_own_statement` and
`what_cannot_be_done_as_in_postgresql_is_refused_and_writes_nothing` in `tests/sql.rs`.

## Cost

A view of release 0.2 with such a recursive query now fails, until its step is cast: see `old-views-are-not-read-or-reloaded.py`. One over strings, such as a path of `varchar(20)` names, failed too at first.
It works again, since a string that is too long is an error: `a_recursive_view_whose_first_term_has_a_length_is_read_and_restored`. That release's indexes stay, and can be restored.
