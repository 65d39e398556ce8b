# A big COPY acted as several statements

## How it showed

A tester of queries, queries-3: a stable default saw the rows of earlier pieces, and `statement_timestamp()` differed among them.

## Cause

Each piece is a step of the transaction, and took a snapshot and a time of its own.

## Fix

The first piece's command id and time are kept with the events that wait for the last. The old rows of reference tables last for only one step, so a `COPY` of several pieces is refused if it changes one that its stable functions read.

## Test

`a_copy_of_several_pieces_has_one_snapshot_and_one_time`.

## Cost

That refusal, with `0A000`.
