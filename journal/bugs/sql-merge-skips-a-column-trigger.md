# `MERGE` skipped a trigger with `UPDATE OF`

## How it showed

A `MERGE` had two `UPDATE` clauses, of which one assigned `balance`. A trigger with `UPDATE OF balance` fired only for that clause's rows. In PostgreSQL it fires for the other's too, so its audit table had more rows.

## Cause

Each clause is a write of its own, and found its triggers by its own assignments. PostgreSQL goes by the columns that the whole statement assigns.

## Fix

If the table or one of its partitions has such a trigger, each `UPDATE` clause sets to themselves the columns that only the others assign.

## Test

`sql/merge_triggers.slt`.

## Cost

Such a clause is planned as if it changed those columns. Other statements are as they were.
