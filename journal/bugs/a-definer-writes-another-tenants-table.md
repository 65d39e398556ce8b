# A definer wrote another tenant's table

## How it showed

The first fix of security-1 broke `SECURITY DEFINER` functions that work in PostgreSQL. With a schema for each tenant and `SET search_path =
tenant, public`, one silently used `public`'s table, or failed with 42P01. A wrapper `api.f()` of `public.f()` called itself, and an
unqualified `CREATE TABLE` went into the function's schema. None could read the temporary table in which its caller had staged rows.
One that chose the tenant with `set_config('search_path', …, true)` had no effect, and its caller went on in the last tenant's schema.

## Cause

The caller's path and temporary tables were ignored altogether, and the function's own schema came first.

## Fix

A definer keeps those schemas of its caller's path in which only roles with its owner's rights own or may create anything
(`Schema::definer_path`). One that the caller may not use comes last, so a gate cannot choose an archive's table for the real one. A caller's
temporary table is found if using it runs no code and no lasting relation has its name (`Schema::is_plain_staging`). A definer that would
create a temporary table which its caller has made already gets 42501. The path that it was lent is taken back only if it has set no other.

## Test

`a_definer_follows_its_callers_path_through_trusted_schemas` and `a_definer_takes_rows_from_its_callers_plain_temporary_table`, in `access`.
Both failed without the fix.

## Cost

One pass over the schema for each name on the path when a definer is compiled. Not measured. No format or protocol changes.
