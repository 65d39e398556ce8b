# Numbers drawn under a rolled-back ALTER SEQUENCE were given again

## How it showed

A tester of locks, locks-6.

## Cause

The change replaces the counter, and a rollback brings the old one back. Only `setval` moved that past the new one's numbers.

## Fix

An `ALTER SEQUENCE` that goes on from the last number does so too.

## Test

`numbers_drawn_under_a_rolled_back_alter_are_not_given_again`.

## Cost

A gap after such a rollback.

## What is left

A rollback undoes a `RESTART` whole, as in PostgreSQL.
