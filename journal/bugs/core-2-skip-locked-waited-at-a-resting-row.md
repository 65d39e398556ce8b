# `SKIP LOCKED` waited at a resting row

Found by a tester of the core, core-2, in 0.7. No release has it.

- **How it showed:** beside 60 blocks that deadlocked over six rows, `FOR UPDATE SKIP LOCKED` waited for a second, or for as long as one block stayed open.
- **Cause:** it found a row free, and then asked for it as any newcomer does. So it was parked, or sent to wait for a turn, while the row went to others.
- **Fix:** a step that has asked whether a row is locked is neither parked nor given a turn in that partition.
- **Test:** `nor_one_that_would_skip_it_if_it_were_locked`.
- **Cost:** such a step can cut a row's rest short.
