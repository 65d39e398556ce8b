# An upsert whose index has a month-first date stopped working

## How it showed

A tester of upgrades, upgrade-2: `ON CONFLICT … WHERE valid_to = '12/31/9999'` worked on 0.3, and got `42P10` on 0.4.

## Cause

Plans were shared by sessions of either `DateStyle`, so such a literal was no longer a constant in a statement. It still was in the index.

## Fix

The order of day and month is part of a `Scope`, which has plans of its own, and a statement's or a function's dates are read by it. Stored definitions and draft schemas serve any session, and assume no order.

## Test

`an_upsert_finds_its_index_by_a_date_in_either_order`.

## Cost

Sessions with `DMY` have their own cache of plans, as those with a search path do.
