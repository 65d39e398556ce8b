# What 0.3 cannot use was stored before the upgrade was finalized

Found by a tester of upgrades, upgrade-3, and a reader of the known bugs, listed-65.

## How it showed
`ALTER DATABASE … SET DateStyle = 'ISO, DMY'` was accepted, and every statement in that database then got `0A000`.
Other new settings, a grant to `pg_signal_backend`, and definitions that use a new function or view were accepted too, though 0.3 cannot run them or back them up.

## Cause
The gates were on using a feature, and not on storing it. That of `DateStyle` also missed a `set_config` within a statement.

## Fix
`ddl/unfinalized.rs` refuses each with `0A000`, where settings are stored, where roles are named, and before a definition is run. An assignment within a statement is checked too.

## Test
`nothing_is_stored_that_the_previous_release_could_not_use`.

## Cost
Until then, a definition is refused even if a new function's name is only in its comment.

## What is left
A plain query that calls a new function is not gated. It works if a new node coordinates it, and fails with 0.3's error otherwise, having saved nothing.
A `DateStyle` that 0.4 has already stored is undone by `SET DateStyle = 'MDY'` and then the `RESET`, or by finalizing.

## Since cluster version 5
It can no longer occur, since [0.3 cannot run beside this release](../cluster-version-5.md). The refusals and their test were deleted.
