# A table went to a role that had been dropped, and then no backup restored

Found by a tester of the catalog, catalog-3 of 0.6.

## How it showed

One migration dropped a role and made it again. Another gave it a table meanwhile, and both committed.

## Cause

After a wait, a statement compares its locks with those that the difference of two schemas implies. A role's row with a new OID did not count as a drop.

## Fix

It now does, and the difference also has shared locks on all that a changed object relies on. Besides, a role that is found by name is relied on.

A catalog that 0.6 has left like that is dumped with a role `dropped_role_OID`, which has no rights. The superuser would not do as a stand-in, since a view or a routine may lend its owner's rights.

## Test

`sql/tests/engine/serial_order.rs`: `a_change_that_would_have_done_nothing_misses_no_other_that_it_comes_after`.

## Cost

None.
