# `TRUNCATE … CASCADE` went by a key that never came to exist

Found by a tester of the core's fixes, clocks-1. It came with [checking a new key beside the traffic](a-new-foreign-key-holds-up-writers.md), and was never released.

## How it showed
A parent was truncated with `CASCADE` while an `ADD FOREIGN KEY` that an orphan doomed was checking its rows. All 400,001 of the child's rows were lost.

## Cause
An unfinished key's actions waited for its outcome, but a truncation follows the keys by itself.

## Fix
It waits too, before it follows such a key or is refused for it. No other statement changes rows by way of a key: a cascading drop takes only the key, and a change of type only checks.

## Test
`a_truncation_cascades_by_a_new_key_only_once_its_statement_has_succeeded`.

## Cost
In a larger transaction it gives up after 5 s, with `55006`.
