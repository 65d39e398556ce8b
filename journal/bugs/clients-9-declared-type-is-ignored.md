# A parameter's declared type was ignored if it was a user's

## How it showed

The binary 1250 of a domain over `bigint` was stored as 0. Declared enums compared as text, a domain's check was skipped, and `PREPARE p (numeric(5, 2))` rounded.

## Cause

The connection has no schema, and turned such a type into `unknown`.

## Fix

The engine resolves declared types as it prepares, by OID or by name, and drops their modifiers. A domain's constraints are checked before the statement runs.

## Test

`declared_types` and `faults::a_parameter_has_the_users_type_that_parse_declares` in `protocol`, both seen to fail without the fix.

## Cost

`PREPARE` with a list of types takes one more round trip (not measured). An OID that names no type is now an error.
