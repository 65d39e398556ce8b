# A Sync that followed a Flush was never answered

## How it showed

Execute, Flush, and a Sync a moment later: no ReadyForQuery came, and the rows stayed locked until the idle timeout.

## Cause

The socket is read ahead while a statement runs. The connection then waited for more bytes, without looking at those.

## Fix

After a flush the connection goes back to taking messages, and waits only if it has no whole one.

## Test

`faults::a_sync_that_comes_while_a_flushed_statement_runs_is_answered` in `protocol`, seen to fail without the fix.

## Cost

None.
