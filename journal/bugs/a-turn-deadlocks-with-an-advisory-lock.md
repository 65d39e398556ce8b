# Turns to draw stalled a row in two ways

Found by a tester of the fix for listed-3 of 0.6: contention-1 and contention-2. Both came with that fix, and no release has them.

## A turn and an advisory lock

Every transaction added to an account. Some then took an advisory lock and drew an id, and others did those in the other order. Six clients committed 16 blocks in 15 s, where 0.6 committed 2,450.

A deadlock over a turn makes the row's additions exclusive for a while, which ends it. But that was noted only if the wait for the turn was the victim, and here the advisory lock's wait gives way.
Now the trace that finds such a cycle notes the row as it passes the turn. The first cycle of every 10 s still costs a second and one `40P01`.

The test is `a_deadlock_between_a_turn_and_an_advisory_lock_makes_additions_queue`.

## Open: a block that has only added

One-shots that queue for a turn make the row hot, and go to groups. A group needs the row alone. So one open block that has added to the row stops every payment to it, as in PostgreSQL. In 0.6 it stopped none.

The fix stays, since the old bug was a wrong answer. What is left to try: a group whose members only add should hold the escrow lock and the turn, and not the row.
Its case is `tests/known-issues/cases/core/an-open-addition-stops-every-payment-to-its-row.py`.
