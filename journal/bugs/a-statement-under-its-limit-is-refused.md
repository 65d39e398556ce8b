# Open: a statement under 16 MiB gets `53200`

Found by a tester of the core, census-3. 0.4 has it too.

## How it showed
A statement [may have 16 MiB](../../docs/using/clients.md). One with a literal of 15.9 MiB got `53200` on an empty node of 8 GiB. One of 12 MiB works.

## Cause
Not confirmed. Its planning is probably charged more than the 512 MiB that any statement's may take, however large the node. No fix was tried.

## Test
[`core/a-statement-under-its-limit-is-refused.py`](../../tests/known-issues/cases/core/a-statement-under-its-limit-is-refused.py) is expected to fail. It passes with `CONTROL=1`.
