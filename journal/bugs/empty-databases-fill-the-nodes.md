# Empty databases fill the nodes' memory

Found by a tester of access, access-5 of 0.6.

## How it showed
Nodes of 512 MiB were full with 500 to 700 empty databases, and refused every tenant's inserts.

## Cause
Each database's decoded schema has a copy of the whole cluster's. Expiry, the size limits and the search for abandoned indexes loaded every database after each change.
The cache kept them all, and charged each version as if it had one database.

## Fix
The cache charges each database, and lets go of those that were used longest ago. Background work goes by one overview of the stored tables for each version, and loads only the databases that have an expiry or a build.

To share the copies was not tried. Most of one is the roles, owners and grants, which every change of the schema edits in place.

## Test
`hundreds_of_tenants_with_a_database_each_leave_room_for_rows`.

## Cost
With more databases in use than fit in an eighth of the memory, a statement may have to decode its schema and plan again. So may each round of expiry, if that many have a table that expires.
