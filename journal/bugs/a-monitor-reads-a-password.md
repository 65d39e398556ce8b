# A monitor reads a password

**How it showed.** After `CREATE USER boss SUPERUSER PASSWORD 'secret'`, a member of `pg_monitor` could read that text in `pg_stat_activity` for as long as the session was idle.

**Cause.** That view and `shardline_lock_waits` show statements as they were sent, as PostgreSQL's does.

**Fix.** A statement with the word "password" anywhere in it is shown without its constants. Redacting all would hide which row a stuck statement is about.

**Test.** `a_monitor_sees_no_password_in_a_sessions_statement`, in `server/tests/statistics.rs`.

**Cost.** A search of each text when those views are read.

**A second fix,** for listed-47, from a review of the documents: a card's number in a statement without that word still showed. Constants are now shown only to those who have the rights of the session's role. A monitor still finds the row of a stuck statement by its key in `shardline_lock_waits`.
