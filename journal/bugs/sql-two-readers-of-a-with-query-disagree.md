# Two readers of one WITH query saw different rows

## How it showed

Of `WITH one AS (SELECT DISTINCT ON (zone) …)`, two subqueries got different rows for one zone.

## Cause

The query was copied to each reader. One copy used an index, so its ties fell otherwise.

## Fix

A query with `DISTINCT ON`, a limit or a window runs once, unless it has only one reader.

## Test

`sql/event_order.slt`.

## Cost

Conditions are no longer pushed into such a query if it has several readers, as in PostgreSQL.
