# A trigger changed the tenant under its statement

## How it showed

A reviewer of [the first fix](a-statement-went-by-the-previous-tenant.md) named three ways around it, and the known issues listed them. Runs beside PostgreSQL confirmed the triggers':

- An insert of two rows judged both by the setting that the second's trigger had left. It stored a row that PostgreSQL refuses.
- After a `BEFORE` statement trigger had set the tenant, a policy with `(SELECT current_setting(…))` updated and deleted the previous tenant's rows.

## Cause

`setting_order` looked only at a plan's expressions, where triggers are not. It ignored all that a stable function both reads and sets, taking that for a cache. And it took dynamic SQL to set anything, but to read nothing.

## Fix

A `BEFORE` trigger's settings are contested like a call's, and the statement fails with `0A000` if the trigger does change one.
A cache is now harmless only among caches, and a routine's dynamic SQL only among that routine's own calls.

## Test

`access::sessions::no_trigger_cache_or_dynamic_sql_leaves_a_statement_with_the_previous_tenant`.

## Cost

An update of one row is refused too, if its trigger changes what its policy reads. A trigger with dynamic SQL costs two looks at each of its statement's settings for each row.
