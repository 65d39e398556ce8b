# `COPY` reads escapes in the client's encoding

Found by a tester of connections, as a lead.

## How it showed
In Latin-1, `\303\251` was stored as two characters. PostgreSQL stores one.

## Cause
Each field was converted after its escapes had been read.

## Fix
The line is converted first.

## Test
`the_escapes_of_a_copy_spell_utf8_in_any_encoding`.

## Cost
One more check of each line for valid UTF-8. As in PostgreSQL, a lone `\351` is now an error.
