# `NOWAIT` and `SKIP LOCKED` waited for a crowded row's turn

Found by a tester of clients, clients-7 of 0.6.

- **How it showed:** each waited 0.25 s beside 200 writers, and often got `40001`.
- **Cause:** only the session's own `lock_timeout` spared a transaction its turn.
- **Fix:** a plan's footprint says whether it limits its waits: by those clauses, by `set_config`, or by a function's `SET`.
- **Test:** `a_statement_that_limits_its_wait_for_a_lock_takes_no_turn_at_a_crowded_row`.
- **Cost:** a transaction that sets a long `lock_timeout` itself takes its turn only at the lock.
