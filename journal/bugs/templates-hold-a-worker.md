# A long template held a worker thread, past its timeout

## How it showed
Found by calling every built-in function with arguments of several megabytes. `to_char` and `to_number` went on for minutes after their statement had timed out, and the form for times grew past the memory limit meanwhile. `jsonb - text[]` held the node's thread for 2.4 s.

## Cause
None of them counted steps, and the template of a number was searched again for each of its characters.

## Fix
They count their steps, and the template is read once.

## Test
`a_long_template_is_read_once`, in `budget`. It fails without the fix.

## Cost
None.
