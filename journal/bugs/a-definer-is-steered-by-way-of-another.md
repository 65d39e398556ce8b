# A role steered a definer by way of another, or by its database's path

## How it showed

A role ran its own code as the superuser in three ways:

- It set its `search_path`, and called a lesser role's `SECURITY DEFINER` function that called the superuser's. Its view `pg_class` was taken.
- It made a function, and called the definer after `SET ROLE`.
- It owned the database, and stored `search_path = own, pg_catalog` for it.

Its definer could also turn on `shardline.restoring` in a superuser's session, whose writes then passed any check.

## Cause

[The check](a-definer-skips-a-schema.md) knew only the last caller, and did not count a system table as a name's other meaning. A database's
stored path counted as the definer's owner's own.

## Fix

The path keeps every caller, and a role that can become one counts as that caller. A lesser owner's stored path comes last, and may give a
name a meaning but not take it from a trusted object (`catalog/lent_path.rs`). Work with borrowed rights cannot set `shardline.restoring`.

## Test

`no_role_steers_a_definer_by_way_of_another`, `a_databases_owner_does_not_steer_a_definer_by_the_stored_path` and
`a_definer_cannot_tell_a_superusers_session_that_it_is_restoring`, in `access`.

## Cost

In a lesser role's database with a stored path, a definer gets 42501 for a name that both that path and its own schemas have, if the caller's
path has the former first. As in PostgreSQL, a role that may create in the definer's own schema or in `public` can still overload what it calls.
