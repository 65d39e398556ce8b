# A restore bound a call to the wrong overload, and said nothing

## How it showed
Found by a tester of the fixes to restores, restores-1 and restores-7. A policy came back calling another overload, and a clerk who had seen 1 row saw 3. The restore ended with status 0.

## Cause
There were two. A restore took an ambiguous call to mean the oldest routine, which is wrong after a rename. No release had that guess.
And a dump set aside no overload that the same statement called, so an exact one took the calls of a polymorphic one.

## Fix
The guess is gone. A dump sets aside the overloads that a statement calls too, and prints the statement with their names for the while.

## Test
`an_ambiguous_call_in_an_older_backup_is_named_and_not_guessed` and `a_definition_that_calls_two_overloads_keeps_both`, in `backup::faulty_definitions`.

## Cost
An ambiguous call in a backup of 0.6 is named and left out, as 0.6 did, but costs no row. A dump copies the schema for each statement that has rivals.
An overload that an inlined body calls keeps its name, since that body is bound by name.
A polymorphic routine beside it is then set aside instead, which `a_polymorphic_call_beside_an_inlined_call_of_its_overload_is_kept` tests.
