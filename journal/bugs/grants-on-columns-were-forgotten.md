# A former owner kept its grants on columns, and forbidden columns were listed

## How it showed
Found by a reviewer and by a tester of what the release relies on, review-4 and outside-8 of 0.6. A role that had owned a table still read a column afterwards.
`information_schema.columns` listed columns on which the role had no privilege.

## Cause
Both went by the privileges on a whole table: the transfer by the list of their kinds, and the views by relation.

## Fix
A transfer moves whatever grants the old owner has on the object. `columns`, `element_types` and `key_column_usage` share one filter by column.

## Test
The end of `sql/column_privileges.slt`.

## Cost
None. Grants that 0.6 has left with a former owner stay until they are revoked.
