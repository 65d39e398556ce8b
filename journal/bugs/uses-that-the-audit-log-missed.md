# Uses that the audit log missed

## How it showed

Sixty kinds of statement were run with some tables audited, and the nodes' files were read after each.

| What | What was logged |
|---|---|
| `DELETE` from a partition of an audited table, or from the parent of an audited partition | Nothing |
| A table that was granted to a group of `shardline_audit` | Nothing |
| `TRUNCATE … CASCADE`, `REFRESH MATERIALIZED VIEW` | The statement, but not the audited table that it reached |
| `create_distributed_table`, `create_reference_table` | Nothing |
| A right password, and then a missing database or right | Nothing, so a password could be confirmed unseen |
| Anything after `SET SESSION AUTHORIZATION` | The other user's name |

## Cause

Events came from the checks of rights, which are on the table that a statement names, and from the text of DDL. `TRUNCATE` and `REFRESH` check rights in their own ways.

## Fix

The set of audited uses takes in a table's partitions and ancestors, and inherited grants. The others have calls of their own. `user` is the role that logged in.

Logging at each scan and write would be exact about partitions, but would put a test into a payment's compiled code.

## Test

`the_audit_log_has_what_is_done_indirectly`, in `server/tests/statistics.rs`.

## Cost

A use of a parent is logged even if it never reaches the audited partition. No format changed.
