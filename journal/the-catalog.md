# PostgreSQL's catalog

**Problem.** `pg_catalog` had the tables and columns that the drivers in our tests happened to ask
for. Every other tool failed on the first column that was missing, with 42703 as if it were misspelt,
and `pg_dump` could not run at all.

| Option | Against |
|---|---|
| Add columns as tools ask for them | The next tool fails the same way |
| Store real catalog tables, as PostgreSQL does | A second copy of the schema, to keep in step in every statement of DDL |
| **Take the shape from PostgreSQL's own list, and give values by column name** | A column that we forget has a default, and no error |

One generated file lists every system relation with its columns. A table is a function from the
schema to rows, kept until the schema changes. A view is a query over those tables, so a new kind of
object reaches `information_schema` by being added to `pg_catalog`. A test runs psql's commands and
drivers' queries on both systems and compares the output, which is what catches a forgotten column.

**Keeping the distribution in a dump.** The same dump must restore into PostgreSQL with no error.

| Carrier | In PostgreSQL |
|---|---|
| A storage parameter | Rejected, unless it is one that PostgreSQL knows |
| A security label | Rejected without its provider |
| A `COMMENT` | Accepted, but it takes the place of the user's own |
| **An SQL comment inside a column's option** | `pg_dump` copies the option as it is; PostgreSQL skips the comment |

**A dump must not block writers.** `pg_dump` asks for `REPEATABLE READ, READ ONLY`, which here takes
shared locks. A snapshot pauses the whole cluster for a moment, so it would be wrong for the short
transactions that applications open with the same words. So a session named `pg_dump` gets one, as if
it had said `DEFERRABLE`. The special case can go once snapshots are cheap.

**Cursors** run their query to its end when they are opened. A cursor that ran as it was fetched would
keep a job, its locks and its snapshot alive between statements and across failovers. The cost is
memory on the client's node, the same as for any big result.
