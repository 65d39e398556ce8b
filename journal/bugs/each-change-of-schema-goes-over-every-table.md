# Each change of schema went over every table

## How it showed

1,330 tables took 265 s to create, where PostgreSQL made 1,980 in 44.

## Cause

A change is worked out on a copy of the schema, and its rows and locks follow from comparing the two. That copied every table twice, decoded it once, and encoded it about twenty times.

## Fix

Versions of the schema share the tables that they have in common, even across a reload from the catalog, and the comparisons skip those (`catalog/tables.rs`).
Each statement could instead say what it has touched, but then each could get that wrong.

| The gateway's CPU, ms | Before, optimised build | After, debug build |
|---|---|---|
| `CREATE TABLE`, among 15 tables | 5 | 6 |
| Among 845 | 102 | 17 |
| `ADD COLUMN`, among 860 | 118 | 19 |

## Test

`versions_of_a_schema_share_all_the_tables_that_a_change_leaves_alone`. It uses the new type, so it was not seen to fail.

## What is left

The cost still grows with the schema, about a ninth as fast. The graph of dependencies is built anew for each change, the catalog's rows are copied for each load, and views and functions are not shared.
