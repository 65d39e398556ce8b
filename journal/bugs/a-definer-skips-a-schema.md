# A definer passed over a schema, and wrote another table

## How it showed

With `SET search_path = t, public` and a schema `t` that a lesser role owns, a superuser's `SECURITY DEFINER` function silently used
`public`'s table. So did the triggers of a cascade. A role with `TRIGGER` on a table in a trusted schema could still run code as the owner.
It also passed over its caller's temporary table for a lasting one of that name.

## Cause

The fix of security-1 took doubtful schemas off the path, and [its own fix](a-definer-writes-another-tenants-table.md) only fewer of them.
Whatever is taken off a path gives some name another meaning.

## Fix

The caller's path stays whole (`catalog/lent_path.rs`). Where it has a doubtful schema, an entry is added that names the caller, and each
bare name is checked once it has been resolved as in PostgreSQL (`Schema::check_unsteered`). It gives 42501 if the caller's choice has led to a
lesser role's object or trigger, and the caller could have made that or the name has another meaning. A caller with the owner's rights is not doubted.
A temporary relation that hides a lasting one gives 42501 too (`Schema::relation_to_use`).

## Test

`a_definers_name_means_what_it_does_in_postgresql_or_is_refused`, in `access`. Its first case failed on the binary without the fix. Three
tests beside it expected the silent choice of `public`; they now expect 42501, and still that nobody has gained a right.

## Cost

Roles that set the same `search_path` no longer share their plans. Not measured. No format changes: the entry is part of the setting.
