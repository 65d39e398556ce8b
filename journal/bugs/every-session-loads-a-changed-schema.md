# Every session loads a changed schema (open)

## How it showed

In the rig's `schema`, a payment with a `NOTIFY` waited 1.1 to 1.4 s as a paused node woke. On a crowded machine it took up to 5 s, and plain payments nearly 4 s.

## Cause

Its steps were timed in a release build, with `--acts pause`, at a load of about 80 on 32 cores. In the slowest that no failover explains, most of the time passed on the payment's own node:
in finding its coordinator, and in runs of its step that awaited no partition for long.

A node decodes each new schema as it is first needed (`stamped_database`, in `sql/src/engine.rs`). That yields, and each session that comes meanwhile begins a load of its own. One paused job goes on in each turn,
so they all end late. Of 39,858 loads, 28,984 were thrown away. Those took 75 ms on average, and up to 1.5 s; the others took 9 ms.

A message with a `NOTIFY` runs as a block, so it can meet a new schema three times or more: as it is planned, in its step, and in that step's second run. It also waits, at each of its two steps,
for [a change that is in doubt](../../README.md#known-issues), and for partitions that are closed for their moves back to the node that has woken.
How the 1.4 s were divided on a quiet machine was not measured.

## Test

`tests/known-issues/cases/every-session-loads-a-changed-schema.py` shows the repeated loads. It depends on timing.

## What is left

No fix has been tried. The others could wait for the first load, if they did so without taking turns from it. Or a small schema could be loaded without yielding, though `unbroken` also turns off the check of the stack.
