# A monitor reads a password

**How it showed.** After `CREATE USER boss SUPERUSER PASSWORD 'secret'`, a member of `pg_monitor` could read that text in `pg_stat_activity` for as long as the session was idle.

**Cause.** That view and `shardline_lock_waits` show statements as they were sent, as PostgreSQL's does.

**Fix.** A statement with the word "password" anywhere in it is shown without its constants. Redacting all would hide which row a stuck statement is about.

**Test.** `a_monitor_sees_no_password_in_a_sessions_statement`, in `server/tests/statistics.rs`.

**Cost.** A search of each text when those views are read. A secret in a statement without that word still shows.
