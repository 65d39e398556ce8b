# An open addition slowed payments that post twice

What [an earlier fix](an-open-addition-stops-every-payment.md) of 0.7 had left.

- **How it showed:** payments added to one account, took an id, and added to another. Beside a block that had only added to the second, they committed one at a time.
- **Cause:** their group could not lock the second account. The retry gave up escrow, diverged beside the block, and fell back to locks.
- **Fix:** a transaction whose first run had stopped at a draw keeps its escrow locks in its first retry, and goes on past the draw. [The design](../hot-turns.md#what-is-left) has the figures, and what stays open.
- **Test:** `an_open_block_that_has_only_added_slows_no_payment` now has both such shapes.
- **Cost:** one that diverges for another reason can make one more attempt.
