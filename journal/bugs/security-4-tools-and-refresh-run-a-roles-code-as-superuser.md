# A backup, a restore or a `REFRESH` ran a role's code as the superuser

## How it showed

A database's owner overloaded a function that the tools call. A materialized view's function, sent to another partition, queued a trigger
that fired as whoever had refreshed it. A generated column ran its domain's default in the restore's `COPY`.

## Cause

The tools used each database's search path and stored settings. Another partition did not know that work was restricted. An insert worked
out a default for a generated column.

## Fix

- The tools log in with an empty path and their own settings, and qualify their calls. Each statement of a backup must parse as one, so that
  no role's text can run into the next.
- Restricted work does not send calls on, and `defer_event` itself refuses a trigger.
- A generated column has no default. With that, a `COPY` into a restored table runs no role's code: its triggers, and checks that call
  functions, come later.

## Test

`a_databases_owner_cannot_have_the_tools_run_its_code` in `backup`; `a_refresh_leaves_no_trigger_to_fire_as_its_caller` and
`a_generated_column_never_runs_its_domains_default` in `access`. All failed without the fix.

## Cost

A function that a refresh or a validation calls runs at the coordinator, so it may take more round trips. No format changes. Not measured.
