# A portal from before a savepoint was closed by `ROLLBACK TO`

## How it showed

It gave 34000 if it had first run after the savepoint, in a transaction that had written. Two smaller differences were found
with it: the tag of a write that is fetched in parts counted all its rows, and `DISCARD ALL` ran in a message of several statements.

## Cause

It was closed in case it had seen writes that were undone. It no longer can: [it is run before them](clients-portal-reads-at-its-first-execute.md).

## Fix

It stays open. A tag counts the rows of its own Execute, and that `DISCARD ALL` gets 25001.

## Test

The last three paragraphs of `protocol/portals.txt`.

## Cost

None.
