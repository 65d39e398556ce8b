# A restore marked a check as valid that its rows broke

Found by a tester of the manual, manual-1.

## How it showed
A row had outlived `CHECK (at > now() - interval '1 s')`. After a restore the check was valid, and was not named. 0.4 does so too.

## Cause
A restore waives checks so that old rows load, and that held for its own `VALIDATE CONSTRAINT` too.

## Fix
A check that is not immutable is not waived in the transaction that validates it.

## Test
`a_check_that_its_rows_have_outlived_is_restored_as_not_valid`, in `server/tests/backup/restorable.rs`.

## Cost
A restore evaluates such a check twice for each row.
