# Search paths, owners and databases

**Problem.** Plans are cached by their text for one version of the schema. With schemas, the same text
means different things to different sessions, and a payment must not pay for that.

**Search paths.** One option was to add the path to every cache's key: statements, functions, and the
footprints that one function's plan takes from another's. Instead a `Database` has a copy for each
path and role (`catalog/scope.rs`), with caches of its own, and no other code knows of paths. Where every
schema is open to all and none is named after a role, roles share one copy, and a default path costs two
tests of a flag. The price is a copy of the schema for each path in use, of which a node keeps 256.

**Owners.** An owner could have had every privilege implicitly. But ledgers revoke `UPDATE` from the role
that owns their entries, and that would have been accepted and ignored. So, as in PostgreSQL, an owner
starts with ordinary grants. A view's owner is checked when a statement is planned, which is sound
because a change of grants discards every plan. Statements are superuser-only unless they are listed in
`ddl/owner.rs`, so a new kind of DDL that forgets its checks is closed and not open.

**Databases.** Tagging every object with its database would have needed a filter in every catalog view.
Instead a `Schema` is one database and carries the others as bytes (`catalog/cluster.rs`). The price is
that each change of schema saves them all.
