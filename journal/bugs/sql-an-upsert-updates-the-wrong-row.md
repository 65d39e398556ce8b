# An upsert that clashed with two rows updated the wrong one

## How it showed

With unique indexes on `k` where `n IS NOT NULL` and where `state = 'a'`, a new row clashed with one row in each. `ON CONFLICT (k) WHERE state = 'a' AND n > 0 DO UPDATE` updated the row in the second index, and PostgreSQL the one in the first.

## Cause

`DO UPDATE` looked in only one index: if none covered the rest, [the one that the clause states](sql-an-upsert-is-refused-for-what-it-implies.md). PostgreSQL looks in all that are meant, oldest first.

## Fix

If none covers the rest, it looks in them all, as `DO NOTHING` does, and the first clash decides. That also ends the needless `23505` and `0A000` of such upserts.

## Test

`sql/several_arbiters.slt`.

## Cost

Such an upsert locks an entry in each index, and runs where its transaction is coordinated, so that the format of plans is unchanged. Other upserts are planned as before.
While a node runs 0.2, a statement that it plans gets the old answer.
