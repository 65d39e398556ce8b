# Open: a few rare queries call a volatile function more or less often than PostgreSQL

They are in [`volatile-calls.sql`](../../tests/known-issues/cases/volatile-calls.sql).

- At its commit, PostgreSQL runs a held cursor that can scroll again from its start, so it pays twice for the rows that were fetched.
  Here each is paid once. Copying that would repeat payments, and refusing it would refuse the usual `WITH HOLD`.
- Beside a set-returning function, PostgreSQL works out the rest of the select list once more after each set's last row.
- As a window function, a user's aggregate is folded anew for each row's frame, so a transition function that writes does so again.
- A subquery that takes nothing from any row runs once for its own query. If that query is correlated or `LATERAL`, it is once for each
  outer row, and in PostgreSQL once in all. Its value would have to outlast the frames that lazy plans fork. That has not been built.
