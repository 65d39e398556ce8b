# Two short texts stalled a node

## How it showed
Three megabytes of plus signs held the thread for 15 s, past a timeout of 1 s. Two statements with 500,000 nested comments occupied both worker threads for minutes after their client had left.

## Cause
Our lexer read a whole run of operator characters again for each sign in it. PostgreSQL's scanner does the same, also at each `/*`, and cannot be canceled.

## Fix
Our lexer reads a run once. Before PostgreSQL's scanner is given a text, `rereading` works out how much it would read again, and a text that passes a mebibyte and four times its length gets 54001. Long banners of stars or dashes cost nothing. The lexer follows an `E'…'` string onto its next line, so that a run cannot be hidden from it. A worker whose caller has left is replaced, up to 16 threads in all.

## Test
`text_that_the_scanner_would_read_over_and_over_is_refused`, in `budget`, and `calls_that_cannot_be_unwound_hold_up_nobody_once_their_callers_have_left`, in `fibers`. The first fails without the fix; the second was not run without it.

## Cost
A statement of over 1 kB is lexed once more when it is parsed. Not measured.
