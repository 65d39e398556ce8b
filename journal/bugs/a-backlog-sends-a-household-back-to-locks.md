# A backlog sent a household back to locks

## How it showed

256 clients transfer among four wallets, with round trips of 50 ms. They committed 751 in 10 s, where the test asks for 1,000. In some seconds there were five.

## Cause

The wallets' ranks rose at different moments, so for half a second attempts disagreed on their last agent, and all the clients became overdue.
[An overdue speculation](an-overdue-speculation-keeps-losing-deadlocks.md) locks its hot rows after its third deadlock, and a wound counts as one.
Those that locked committed one at a time, in five round trips each. The rest lost deadlocks to them, and locked in turn.

The rule is older than the failure. Direct votes and answers only changed the timing: with 200 or 320 clients there was no collapse.

## Fix

That rule is for one that gives way to younger transactions. It no longer applies to an attempt that an older one's probe has reached, since locking
would not let it win against that one. The limit of six deadlocks stays.

| Each by itself | Commits |
|---|---:|
| Before | 751 |
| Read sets in every vote | 751 |
| No direct votes or answers | 6,288 |
| No wounds | 6,880 |
| Never lock sooner for being overdue | 7,505 |
| **Not if it has held up an older one** | 7,505 |
| That, and such a loss is not among the six | 7,506 |

## Test

`a_household_commits_many_transfers_a_round_trip_however_long_that_is`, in `sql/tests/engine/hot_rows.rs`, fails without the fix.

## Cost

One that holds up an older transaction and loses to a younger may lose up to three more deadlocks. The disagreement on the agent remains, and still costs a stall
when equally busy rows change rank.
