# `COPY` dropped a file with carriage returns, and stored zero for an interval

## How it showed

A file whose lines end in a lone CR gave `COPY 0` with `HEADER`. `30` in an `interval day` column was stored as zero.

## Cause

The decoder knew only LF. Fields were read by their column's type without its modifier.

## Fix

The first line's ending is the file's, and any other that is not quoted or escaped is 22P04, as in PostgreSQL. An interval keeps its fields, in a domain or an array too.

Two siblings came of comparing 25,000 random files with PostgreSQL. A last CSV line of `\.` with no ending was dropped. And a parameter for a domain over `interval day` was read without its fields (tested in `declared_types`).

## Test

`copy_fields` in `protocol`, seen to fail without the fix.

## Cost

A file that mixes LF and CRLF is now refused, as PostgreSQL refuses it.

## Found later

In the text format, `\.` inside a line was stored as a dot, and is now refused. A last line `\N\` with no ending was stored as `N`, and
is now NULL. Both are in `protocol/copy_fields.txt`, and gave those answers without the fix.
