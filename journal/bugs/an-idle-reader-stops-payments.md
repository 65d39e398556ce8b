# An idle reader stopped payments

## How it showed

A role with only `SELECT` sent `BEGIN` and counted a table. Every insert into it then waited until its timeout. A monitor's open block did the same to a queue's workers.

## Cause

A block's reads take locks, and nothing but its end freed them.

## Options and fix

[Such a reader now goes on from a snapshot](../idle-readers.md).

## Test

`transaction/src/tests/give_way.rs`, and `an_idle_reader_goes_on_from_a_snapshot_unless_it_has_asked_for_locks` in the SQL engine's tests.

## Cost

A block that idles between a read and a write gets `40001` if a writer has come for those rows meanwhile. Each block of a user who cannot write waits for a cut.
