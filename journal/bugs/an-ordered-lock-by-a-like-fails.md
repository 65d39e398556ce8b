# `LIKE 'x%' ORDER BY … FOR UPDATE` gets XX000

Found by a tester of locks, locks-2, in 0.4.

**How it showed.** That query always failed on a column with a global index, in a block that had already run a statement.

**Cause.** `rows_to_lock` decoded a value from the start of each range of entries, which for a `LIKE` is bare text.

**Fix.** It uses [the decoder that can fail](a-like-that-waits-kills-nodes.md), and takes a column that it cannot read as unknown.

**Test.** `lock_waits::rows_that_an_index_finds_by_a_like_are_locked_in_a_block` failed before the fix.
