# A Sync that followed a Flush was never answered

## How it showed

Execute, Flush, and a Sync a moment later: no ReadyForQuery came, and the rows stayed locked until the idle timeout.

## Cause

The socket is read ahead while a statement runs. The connection then waited for more bytes, without looking at those.

## Fix

After a flush the connection goes back to taking messages, and waits only if it has no whole one.

A sibling: a Flush was put off while more messages were at hand, so its answers waited for a later statement's locks. It is now answered before the next Execute or Query.

## Test

`faults::a_sync_that_comes_while_a_flushed_statement_runs_is_answered` and `faults::a_flush_is_answered_before_a_later_statement_waits` in `protocol`, both seen to fail without the fix.

## Cost

A pipeline with a Flush between two statements always runs as a block. Before, that depended on timing.
