# Numbers drawn under a rolled-back ALTER SEQUENCE were given again

## How it showed

A tester of locks, locks-6.

## Cause

The change replaces the counter, and a rollback brings the old one back. Only `setval` moved that past the new one's numbers.

## Fix

An `ALTER SEQUENCE` that goes on from the last number does so too.

## Test

`numbers_drawn_under_a_rolled_back_alter_are_not_given_again`.

## A mistake in the first fix

A tester of the guards, guards-6: one number drawn beyond the old maximum moved the old counter to its end, so `nextval` got 2200H after the rollback. Reversing an unused sequence could do so with no draw. Now only numbers that were drawn, and lie within the old bounds, move it. The test is `a_rolled_back_alter_does_not_use_up_a_sequence`.

## Cost

A gap after such a rollback.

## What is left

A rollback undoes a `RESTART` whole, as in PostgreSQL.
