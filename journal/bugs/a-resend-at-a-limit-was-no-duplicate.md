# A resend at a limit was not a duplicate

## How it showed

Found by a tester of the guards, access-8 of 0.6. In a full database, the resend of a committed payment got `53400`, and on a full node `53200`. Its client took that for unpaid.

## Cause

Room was checked before the keys were looked up.

## Fix

A write that passes the database's limit is made all the same, and fails for room only if it is no duplicate. A full node first looks its share's keys up.
One partition's lack of room no longer hides another's answer. To look keys up after the error was rejected: it would find the statement's own entries.

## Test

`size_limit::a_resend_is_a_duplicate_in_a_full_database_too`, and `budget::full` for a node.

## Cost

A refused insert costs as much as one that succeeds, and waits for its keys' locks.
