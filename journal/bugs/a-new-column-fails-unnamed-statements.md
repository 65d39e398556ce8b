# A new column fails statements that nobody has prepared

**Found by** a tester of drivers, drivers-4.

**How it showed.** Beside `ADD COLUMN`, unnamed statements with `RETURNING *` got 0A000, which no client retries. PostgreSQL fails none.

**Cause.** The columns were fixed at Parse, which takes no lock, and compared where the statement ran.

**Fix.** If nothing of its description has been sent, the statement is described again and its script is run again (`postgres/src/dispatch/columns.rs`). That cannot be done behind another statement in a block's later step, nor with a limit of rows or a format for each column. Those get 40001.

**Test.** `an_unnamed_statement_is_described_by_the_schema_that_it_runs_in`, in `server/tests/requests.rs`.

**Cost.** None, unless the columns change.

The fix at first gave `26000` for a portal whose unnamed statement had been closed (a tester of the fixes, again-3). `a_portal_is_described_after_its_unnamed_statement_is_closed` guards that.

With a named portal, or a Flush after its Parse, it still got 0A000. It now gets 40001 on its first run in the transaction that parsed it, as `new_columns_between_a_parse_and_its_first_run_are_a_conflict` tests.
