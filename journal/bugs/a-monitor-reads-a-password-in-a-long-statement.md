# A monitor reads a password in a long statement

**Found by** a tester of access, access-2.

**How it showed.** A member of `pg_monitor` read a superuser's password at the top of a `DO` block of 1,284 bytes.

**Cause.** The text was cut to 1,023 bytes before the word "password" was looked for.

**Fix.** A text that may have been cut is shown without its constants.

**Test.** `a_monitor_sees_no_password_in_a_statement_that_is_cut_short`, in `server/tests/access/leaks.rs`.

**Cost.** No statement of 1,020 bytes or more shows its constants.
