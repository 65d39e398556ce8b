# `COPY` filled the wrong columns, and rows came under other names (clients-4, sql-8)

## How it showed

After `ALTER TABLE entries DROP debit, ADD fee int`, a `COPY` that had begun stored the debit as the credit, and a prepared `SELECT *` gave values under the old names.

## Cause

The digest that a statement carries to where it runs covered only the columns' types.

## Fix

It covers their names too. A `COPY` whose columns have changed gets 40001, and a prepared statement 0A000. A new statement in an open transaction is prepared by the latest catalog.

## Test

`columns` and `faults::a_change_of_schema_cannot_come_between_a_value_and_its_column` in `protocol`, both seen to fail without the fix.

## Cost

The digest has a new meaning, so it is sent only from cluster version 3. Until an upgrade is finalized, a `COPY FROM` and a prepared query with `*` therefore run from the client's own node, which checks the new digest. That takes more round trips, and a node of 0.2 still has the bug for its own clients. `make test-upgrade` checks it in a mixed cluster.
