# A login's options and parameters were combined wrongly

## How it showed

A tester of clients, drivers-1: `DateStyle=ISO` dropped the `DMY` of the same login's `options`, and a time zone in `options` beat the driver's own.

## Cause

They were applied in the packet's order, and a partial `DateStyle` was completed from the default.

## Fix

`options` come first, as in PostgreSQL, and a login's `DateStyle` builds on its earlier one.

## Test

`a_logins_own_parameters_build_on_its_options`.

## Cost

A client that overrode its driver's `TimeZone` in `options` must use `SET`, as with PostgreSQL.
