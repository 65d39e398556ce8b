# What a role may learn or lock

A role with no rights read a column by timing. A function's opening reads were sent together before any was checked,
and nothing checked them where they ran. Now each statement is checked first, and each piece carries its statement's
needs and is checked again.

The same mistake, work done on a guess, had siblings:

- A read was locked exclusively because a later statement updates the row, though the role might not run that statement.
- A `SECURITY DEFINER` function's reads were sent before its own guard had run. They now go early only if the *client's*
  role could make them. Proving which statements are surely reached would keep the round trip, but any of them may raise.

A generator of statements for a role with few rights found more. It compares with PostgreSQL, looks for marked values in
the details of errors, and reads from a second session what the role must not have locked. After the known holes were
closed, 25 scenarios still had 20 differences. Two kinds were holes: `FOR UPDATE` locked the tables of a `WITH` query without
the right to update them, and `ON CONFLICT (id) DO NOTHING` needed no `SELECT`. The rest refused what PostgreSQL allows.
With those fixed, 60 scenarios have none.

## Settings

They travelled only with a statement whose text named `current_setting`, so functions and defaults saw none. Sending
them all would add hundreds of bytes to each payment. Now every job carries those that differ from the defaults, encoded
once for each change, and the receiver keeps them by those bytes.
