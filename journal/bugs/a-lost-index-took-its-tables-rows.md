# An index that did not restore took its table's rows

## How it showed
Found by a tester of the catalog, catalog-7 of 0.6. An indexed function gained an overload with a default. The restored table had none of its 100 rows.

## Cause
The call was dumped as text, which had become ambiguous. And the table's `COPY` named the index's hidden column, so it failed without the index.

## Fix
The dump sets aside every overload that a default could make a rival, as it did for polymorphic calls.
For the class, see [no fault of a definition costs a row](../restoring-past-faults.md).

## Test
`backup::faulty_definitions`, and a case in `awkward.sql`.

## Cost
In a backup of 0.6 such a definition is still named and left out, since [a guess can be wrong](a-restore-picked-the-wrong-overload.md).
