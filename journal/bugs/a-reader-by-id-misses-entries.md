# A reader that followed an account's ledger by id missed one entry in ten

It was a listed difference. A tester of the known issues measured it, listed-3 of 0.6.

## How it showed
Payments added to an account, and then inserted an entry with a serial id. A reader asked again and again for the ids above the last that it had seen.

## Cause
The payments held the account's escrow lock together, so one could draw 5 and commit after another that drew 6.

## Fix
They take [turns to draw](../turns-to-draw.md). That holds once every node runs this release, with no `cluster finalize`.

## Tests
`sql/tests/engine/ledger_order.rs`, and the mutants `draw-in-turn` and `group-draws-in-turn` with their tests.

## Cost
Blocks of that shape queue for their account. One-shot payments lose a tenth to a half of their rate on one account. The design's entry has the figures.
