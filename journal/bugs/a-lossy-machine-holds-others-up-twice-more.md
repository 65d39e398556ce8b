# A lossy machine held others up in two more ways

## How it showed

After a redraw, two seeds of `the_seeds_that_once_missed_the_second_keep_it` waited 840 and 971 ms, where 500 are allowed, long after a lossy machine had been failed over.

## Cause

- In 9810014024 that machine took itself for healthy for a moment. Its blocks then said that they were slow only on the links that were late. So a partition with a prompt link let them keep their locks while they waited on the others.
- In 9810054124 both relays for tickets were on that machine. Neither was far behind the other, so neither was passed over.

## Fix

- A block is slow if the link to any of its first four participants is (`coordinator/participants.rs`). It may then lose its locks to a waiter, with `40001`, in more partitions than before.
- A ticket that is 40 ms overdue passes over relays that report themselves degraded (`feed/exchange.rs`).

## Test

That test. The faults strike at the same microseconds, and the later waits are now 119 and 221 ms.
