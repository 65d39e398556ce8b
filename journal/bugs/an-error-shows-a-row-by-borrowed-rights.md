# An error shows a row by borrowed rights

**Found by** a tester of access, access-1.

**How it showed.** A role with only `EXECUTE` on a `SECURITY DEFINER` function broke a check, and read the wallet in the error's detail.

**Cause.** Only the role that the statement ran as was asked, though the error goes to the session's. A foreign key's action borrows rights too.

**Fix.** `may_show_rows_of` asks both, for rows and for keys.

**Test.** `an_error_shows_no_row_by_borrowed_rights`, in `server/tests/access/leaks.rs`.

**Cost.** The definer's own handlers do not see those values either.
