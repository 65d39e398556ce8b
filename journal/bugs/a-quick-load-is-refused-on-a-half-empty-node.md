# A quick load got 53200 on a node that was 60% full

## How it showed
Inserts of 1 MB each were refused for a few seconds at a time, from 150 MiB of a limit of 256. Also in f939824.

## Cause
Statements may not together have grown by more than is left, and all recent growth of the process counted as theirs, even rows that had been committed.

## Fix
What the replicas have grown by counts as settled at once.

A tester of the ledger found that this was too little, since rows make a node grow by more than their size. A loader that never paused was refused at 169 to 193 MiB, in each of four runs.
Three times their size now counts, also towards the memory at rest. It is then first refused at 214 to 247 MiB.

## Test
`a_quick_load_is_not_taken_for_a_greedy_statement`, in `budget`. It fails without the fix. `what_new_rows_take_beyond_their_size_is_no_statements_growth` has the factor.

## Cost
A node above an eighth of its limit adds up its replicas' sizes five times a second. Not measured.
