# A statement under 16 MiB got `53200`

Found by a tester of the core, census-3. 0.4 has it too.

## How it showed
A statement [may have 16 MiB](../../docs/reference/client-limits.md). One with a literal of 15 MiB got `53200` on an empty node of 8 GiB. One of 14 MiB worked.

## Cause
The parser's C library allocates the tree, so its memory is estimated, at 32 bytes for each byte of text. That alone was nearly all of the 512 MiB that planning may take. But a long literal is only copied a few times.

## Fix
A text of over a million bytes has its tokens counted anyway. It is now charged 8 bytes for each byte and 512 for each token, if that is less. Both figures are by reasoning, and were not measured.

## Test
`limits::a_statement_just_under_its_limit_is_answered`.
