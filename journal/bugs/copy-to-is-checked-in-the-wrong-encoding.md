# `COPY TO` is checked in the wrong encoding

**How it showed.** `COPY (SELECT '€') TO STDOUT (ENCODING 'LATIN1')` ended the connection with `08007`. PostgreSQL gives `22P05`.

**Cause.** A result is checked before the commit, so that a statement whose rows cannot be sent is refused. That check went by the client's encoding, and not by the option.

**Fix.** The plan has the option, and the check goes by it. The gateway could not give the error, since the transaction may have committed by then.

**Test.** `copy_to_is_held_to_its_own_encoding_and_not_the_clients`, in `server/tests/encodings.rs`.

**Cost.** One comparison for each statement.
