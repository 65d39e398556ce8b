# A restore changed a trigger, a view and a sequence

## How it showed

A partition's trigger came back disabled, `to_jsonb(t)` in a view had its keys swapped, and a used sequence looked unused.

## Cause

The dump left out a state that the partition inherits. A whole row took the aliases of its columns, which PostgreSQL's does not. A sequence
was set to its next number.

## Fix

Each inherited trigger's state is stated, parents first. A relation's whole row has its own names. A used sequence is set to its last
number. A materialized view is refreshed on its owner's search path.

## Test

`awkward_schemas_come_back_with_the_same_answers`, in `backup`. It failed without the fix.

## Cost

None.
