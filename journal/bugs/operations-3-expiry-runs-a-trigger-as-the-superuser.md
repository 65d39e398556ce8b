# Expiry ran an ordinary role's trigger as the superuser

## How it showed
A role with only `REFERENCES` on an expiring table had its function run as the superuser, and read password verifiers.

## Cause
A sweep runs as the table's owner, and a trigger runs as whoever deletes.

## Fix
A sweep's settings carry a mark that no client can set, so it reaches every partition. Under it, each call of a routine compares the caller with the routine's owner.
If the owner has fewer rights, the routine runs as the owner, restricted as in `REFRESH`. If each has rights that the other lacks the row fails, since running as the
owner would let anybody borrow a role by attaching its function. A trigger has no owner, so a `WHEN` that calls a function fails while a lesser role has `TRIGGER` on the table.

## Test
`a_sweep_lends_its_rights_to_nobody`, in `server/tests/expiry.rs`. It fails without the fix.

## Cost
Rows whose triggers belong to an unrelated role no longer expire, unless the function is `SECURITY DEFINER`. They are counted in `failed`. No format changes; a node of the
previous release ignores the mark.
