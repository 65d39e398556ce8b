# `publish_expiry = off` meant on

## How it showed
An archive that subscribed with `publish_expiry = off` lost all 20 rows that expired. `publish = insert` published nothing, and `security_invoker = off` was on.

## Cause
The grammar makes a type's name of any word that is not reserved. That was read as no value, and no value means on.

## Fix
Such a word is read as its text. Only an absent value means on, and an option that needs a value fails without one. Names and values that were skipped are now checked:
storage parameters (also of constraints, and their namespaces), `VACUUM`, `ANALYZE`, `REINDEX`, `CLUSTER`, `EXPLAIN`, `COPY`, `CREATE DATABASE` and the replication commands.

## Test
`server/tests/sql/options.slt`, and `an_option_means_what_it_says` in `server/tests/feed.rs`. Both fail without the fix.

## Cost
None. A publication that was made with `= off` is stored as on, and must be altered again.
