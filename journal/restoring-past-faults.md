# Restoring past a definition that cannot be made

A dump is SQL text, and each round of testing has found a definition whose text does not restore. In 0.6 one such fault could cost a table's rows
(an index's hidden column, a key's name), or open a table (a restrictive policy). Mending each text does not end that, so the restore now has two rules that hold whatever has failed.

Both are in the tool and not in the dump, since they must hold for backups that have already been taken. The price is that the tool reads the dump's statements.
It can do so safely, because a dump has its key words in capitals and quotes every name that has one.

## No row is lost

| Option | Verdict |
|---|---|
| Make the indexes after the rows | The hidden columns are saved since a function may give other values now. They would all be worked out anew, and a failed `CREATE TABLE` would still cost the rows |
| Put the rows of any table that fails in a table of `text` | Always works, but all that depends on the table fails too. Kept as the last resort |
| A substitute of the same name | Chosen. It starts with `text` columns, and takes back each type, expression and key that the rehearsal accepts. That is two trials for each column |

A field whose column is missing is cut from each line. A row that its table refuses goes into the table of `text`.
An object whose owner is missing used to stop the whole restore, since it would have run as the superuser. It now goes to a role without rights.

## No table is opened

| Option | Verdict |
|---|---|
| All of a table's policies in one transaction | A table without policies shows no rows, and that opens any other table whose policy says `NOT EXISTS` of it. It does nothing for triggers |
| Privileges last of all, as in `pg_dump` | A check's function runs as the table's owner, and needs that role's privileges to be validated |
| Guards, then privileges, then owners' code | Chosen. A table that lacks a guard gets no privileges, so a policy that reads it fails |

The privileges that are alike go in one statement. With 100 tables on each of which 300 roles have four, that is 2 statements for 120,700, and a backup of 0.6 had not ended after 190 s.
