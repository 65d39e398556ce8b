# A procedure that had committed was said to have written nothing

## How it showed

A procedure that commits as it goes lost a later transaction. Its error had the usual hint: "Nothing was written. Run the transaction
again from its start", or for `08007` that it takes effect whole or not at all. A client that obeyed would repeat the earlier parts.

## Fix

The hint now says that the earlier parts stay, and so does the table of errors in `docs/using/clients.md`. The code is unchanged, as PostgreSQL
also gives `40001` and `40P01` for a later part. So a loop that retries every `40001` must still be kept from such a call.

## Test

`a_procedure_that_has_committed_is_not_said_to_have_written_nothing`, in `protocol/faults.rs`.

## Cost

None.
