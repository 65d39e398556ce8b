# A role of low priority got half of a crowded row

Found by a tester of promises, promises-5 of 0.6.

- **How it showed:** the low role got as many turns as the normal one, whose payments were mostly refused.
- **Cause:** a row had one queue.
- **Fix:** rows and long jobs share one rule, in `coordinator/waiters.rs`. The low role then got 19 turns, and the normal one 559.
- **Test:** `low_priority_waits_behind_others_at_a_crowded_row`, and `blocks_of_low_priority_take_their_turns_last`.
- **Cost:** none seen. The dozen that have their turns still queue for the lock by age.
