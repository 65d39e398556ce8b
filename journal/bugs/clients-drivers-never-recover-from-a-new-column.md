# Drivers never recovered from a new column

## How it showed

After `ADD COLUMN`, every use of a cached `RETURNING *` or `SELECT *` by pgjdbc, asyncpg or postgres.js failed with "cached plan must not change result type", until the connection was closed.
And every error about a table said that its schema was `public`.

## Cause

Those drivers know a stale statement by the error's routine field, `RevalidateCachedQuery`, which was not sent. postgres.js also needs the error in place of BindComplete.
Here the columns are compared where the statement runs, which is after Bind. Errors had no schema at all.

## Options

- Plan the statement at each Bind. That is a cache lookup for every payment, by a catalog that may be stale, so the check at Execute would have to stay as well.
- **Withdraw the BindComplete.** Answers are buffered until their batch has run, so it has not been sent. This needs no planning, and is exact.

## Fix

The output remembers where its last BindComplete begins, and a stale statement's answers are cut from there. The gateway adds the routine field.

An error's schema follows its encoded reply, since `ErrorFields` is a released format. A domain's error travels inside plans, which have no room for that either, so the coordinator finds the domain by the message.

## Test

`drivers_prepare_their_cached_statements_again_after_a_new_column` runs the three real drivers. `errors_name_the_schema_of_their_table_or_domain` covers the field.

## Cost

One comparison for each message that is sent. A client that waits for BindComplete before it sends Execute gets the error at Execute.
Until `cluster finalize`, errors have no schema field.

## Attack

Eight pipelines with a stale statement were compared with PostgreSQL's, message by message: after writes, in a block, after a commit and after a big row. They differ only where a Flush or a Parse comes between Bind and Execute, and the error then comes at Execute.
