# A restore made a default call a later overload

## How it showed

`DEFAULT f(1)` called `f(anyelement)`. After `f(int)` was added, a backup and a restore, it silently called that. So did checks, the defaults
of domains and parameters, bodies written with `RETURN`, and a view if a table needed the overload first.

## Cause

They are made after the overload, and no cast makes a call prefer a polymorphic one.

## Fix

The dump renames the overloads that a definition does not use, makes it, and gives them their names back (`dump::objects::without`).

## Test

The case of a polymorphic function in `awkward_schemas_come_back_with_the_same_answers`, in `backup`. Such schemas failed without the fix.

## Cost

Two more statements for each such overload and definition.
