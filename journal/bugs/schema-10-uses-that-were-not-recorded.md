# Old definitions still met new rows, by uses that were not recorded

## How it showed
A changed a row and a definition. B waited for the row, and committed with the new row and an old answer:
- from a handler, after a statement could not be planned (a missing enum label, a view that could not be written, a materialized view without rows);
- from `'t'::regclass`, `to_regclass` of an index, `pg_get_serial_sequence`, `pg_get_viewdef`, `obj_description` or `current_schema`;
- from the function or type of an extension that had been dropped, or a sequence whose table it could no longer insert into;
- from the catalog, which lacked a new role, schema or comment. A table was made in a schema that was no longer first on the path.

An open block also saw two definitions of a type, an overloaded function or a view's triggers, and committed work that it had done with a right that had been revoked since.

## Cause
Only errors of class 42 counted as facts about the schema. A lookup relied on nothing unless it was given an OID. Changes that redefine no object told nobody. Between the steps of a block, only the views and routines themselves were compared.

## Fix
A statement that cannot be planned relies on all the schema, and so does a lookup, unless it is known to rest on one object or none. A `regclass` constant is a use, and so is an extension's function or type. Comments, roles, databases, casts, publications and new schemas restart those that have read the catalog, and a new schema those that have it on their path. A block validates its types, its views' triggers and its routines' overloads too. If its role loses a right that it has used, it cannot commit.

## Test
Fifteen more kinds in `a_new_row_never_meets_an_old_definition`, `an_open_transaction_never_sees_two_definitions_of_a_type_an_overload_or_a_trigger` and `an_open_transaction_cannot_commit_what_it_did_with_a_revoked_right`, in `engine`. Their cases were seen to fail on a server without the fix; the tests themselves were run only with it.

## Cost
Changing a type, `ADD VALUE` included, gives 40001 to the open blocks that have named it, and a revocation to those that have used the right. PostgreSQL lets both go on. The commit of a block of any role but the built-in superuser carries the rights that it has used. Not measured. No new format.

Between the steps of a block, these are still not validated: what it has read of the catalog, a new name in another schema that hides one it has used, and the rights of a `SECURITY DEFINER` function's owner.
